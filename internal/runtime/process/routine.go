package process

import (
	"fmt"
	"regexp"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/runtime/process/egress"
)

// A routine tells the calls that a parent makes again and again, with no request, from the others. A checkpoint
// may have to cut one of the former, and a clone then soon makes the next.
type routine struct {
	mu          sync.Mutex
	last        map[string]time.Time // by kind
	early       map[string]bool      // the paths with ids that were asked for before it was watched
	usual, rare time.Time            // when the latest of each was sent
	rareBefore  time.Time            // and the rare one before that
}

var numbers, segmentWithDigit = regexp.MustCompile(`\d+`), regexp.MustCompile(`/[^/]*\d[^/]*`)

// watch is for a parent that gets no more requests.
func (r *routine) watch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = map[string]time.Time{}
}

func (r *routine) note(target string, sent []byte) {
	const longestPause, mostKinds, kindBytes = 15 * time.Second, 1024, 64
	r.mu.Lock()
	defer r.mu.Unlock()
	kind := egress.Subject(sent)
	item, ofItem := target+" "+kind, itemPath.MatchString(kind)
	if r.last == nil {
		if ofItem && len(r.early) < mostKinds {
			r.early[item] = true
		}
		return
	}
	if egress.EffectOf(sent) == egress.Hidden {
		kind = fmt.Sprint(len(sent))
	} else if kind == "" {
		kind = string(numbers.ReplaceAll(sent[:min(len(sent), kindBytes)], nil))
	}
	kind = target + " " + kind
	before, known := r.last[kind]
	if ofItem && !known && !r.early[item] { // a worker's calls differ only in their ids, and a reload asks for what it has had before
		if len(r.last) < mostKinds { // the rest of the room is for other kinds
			r.last[kind] = time.Now()
		}
		kind = target + " " + segmentWithDigit.ReplaceAllString(egress.Subject(sent), "/*")
		before, known = r.last[kind]
	}
	if known && time.Since(before) < longestPause {
		r.usual = time.Now()
	} else {
		r.rareBefore, r.rare = r.rare, time.Now()
	}
	if known || len(r.last) < 2*mostKinds {
		r.last[kind] = time.Now()
	}
}

// since reports which calls have been sent since a time.
func (r *routine) since(then time.Time) (usual, rare bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.usual.After(then), r.rare.After(then)
}

// rareStoodAlone reports whether the latest rare call came at least a pause after the one before.
func (r *routine) rareStoodAlone(pause time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rare.Sub(r.rareBefore) >= pause
}
