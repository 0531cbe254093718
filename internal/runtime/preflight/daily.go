package preflight

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/sqltext"
	"github.com/forktree/forktree/internal/manifest"
)

// A ticker does not show what it is for. But two trial clones can be compared: one whose date
// moves with its timers, and one whose date stands, and whose timers at first move by hours only.

// HalfADay is how far those timers move at first.
const HalfADay = 12 * time.Hour

// A CallSet holds one call of each kind. The zero value is empty.
type CallSet struct {
	mu    sync.Mutex
	calls map[[sha256.Size]byte]errand
}

type errand struct {
	Call   // only where it goes
	writes bool
}

// numbered matches words that may be dates or ids.
var numbered = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`[\w-]*\d[\w-]*`) })

// Add passes over a call that does no work.
func (s *CallSet) Add(call Call) {
	if call.Idle || call.To == "" {
		return
	}
	text, writes := call.Bytes, true
	if request, err := abi.ParseRequest(call.HTTP); err == nil {
		text, writes = []byte(call.Subject()), request.Method != http.MethodGet && request.Method != http.MethodHead
	} else if sqltext.Reads(string(text)) {
		writes = !isRead(call) && bytes.ContainsRune(text, '(') // it only calls a function
	}
	kind := sha256.Sum256(append([]byte(call.To+" "), numbered().ReplaceAll(text, nil)...))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls == nil {
		s.calls = map[[sha256.Size]byte]errand{}
	}
	if len(s.calls) < 16*maxCalls {
		s.calls[kind] = errand{Call{To: call.To, Database: call.Database}, writes}
	}
}

func (s *CallSet) has(kind [sha256.Size]byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.calls[kind]
	return found
}

// Days is what a function called at different times.
type Days struct {
	StartUp CallSet // what any restart calls too
	Moving  CallSet // as the date moved
	Hours   CallSet // as the date stood, within HalfADay
	Later   CallSet // as it stood, and the timers moved on
}

// Jobs returns the hosts and databases, unless excused, that were called only because the date had
// moved, or written to only after HalfADay. Before the date has stood, they are those that may be.
func (d *Days) Jobs(fn manifest.Function) (names []string) {
	d.Moving.mu.Lock()
	defer d.Moving.mu.Unlock()
	for kind, e := range d.Moving.calls {
		name := spelling(fn, e.Call)
		if !d.StartUp.has(kind) && !d.Hours.has(kind) && (e.writes || !d.Later.has(kind)) && !slices.Contains(fn.RepeatingJobs, name) {
			names = appendNew(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Check refuses a function that has such jobs.
func (d *Days) Check(fn manifest.Function) error {
	names := d.Jobs(fn)
	if len(names) == 0 {
		return nil
	}
	names = names[:min(len(names), mostNamed)]
	return errors.New(strings.Join([]string{
		fmt.Sprintf("a background job calls %s when the date or the time of day has changed, or writes there only after %.0f hours or more.", strings.Join(names, " and "), HalfADay.Hours()),
		"A clone starts from the snapshot, and does so every few thousand requests. From the job's first time on, each such start would run it. " +
			"Run a daily job in a program of its own. If it only reloads, call it in an init function too.",
		"If the job may run at any time and any number of times, put this line in " + manifest.FileName + ":",
		manifestLine("repeating_jobs", fn.RepeatingJobs, names),
	}, "\n"))
}
