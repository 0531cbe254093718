package preflight

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

// A ticker does not show what it is for. But two trial clones can be compared: one whose clocks
// move by years, and one whose date stands while its timers move by hours.

// HalfADay is how far those timers move.
const HalfADay = 12 * time.Hour

// A Spell is a stretch in which a frequent loop calls at least once. Two of them are well short of the hours between two starts.
const Spell = 125 * time.Minute

// A CallSet counts the calls of each kind. The zero value is empty.
type CallSet struct {
	mu     sync.Mutex
	kinds  map[[sha256.Size]byte]*callKind
	routes map[route]bool
	round  int
}

type callKind struct {
	route
	count       int
	first, last int  // rounds
	isJobLike   bool // so that no loop's other call to its route explains it
}

// A route is where a call goes, and its method or its statement's first word.
type route struct {
	destination
	verb string
}

// numbered matches words that may be dates or ids.
var numbered = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`[\w-]*\d[\w-]*`) })

// Add passes over a call that does no work.
func (s *CallSet) Add(call Call) {
	if call.Idle || call.To == "" {
		return
	}
	text := call.Bytes
	if call.HTTP != nil {
		text = []byte(call.Subject())
	}
	text = numbered().ReplaceAll(text, nil)
	verb, _, _ := strings.Cut(strings.TrimSpace(string(text[:min(len(text), 64)])), " ")
	key, r := sha256.Sum256(append([]byte(call.To+" "), text...)), route{destinationOf(call), verb}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kinds == nil {
		s.kinds, s.routes = map[[sha256.Size]byte]*callKind{}, map[route]bool{}
	}
	if kind := s.kinds[key]; kind != nil {
		kind.count, kind.last = kind.count+1, s.round
	} else if len(s.kinds) < 16*maxCalls {
		s.kinds[key], s.routes[r] = &callKind{route: r, count: 1, first: s.round, last: s.round}, true
	}
}

// NextRound is for a trial that goes through each minute of a day.
func (s *CallSet) NextRound() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.round++
}

// LoneWrites returns the round of each write that came once or twice, amid steady calls to other paths of
// its route. A path that changes, by the day or by chance, takes the place of another or has others like it.
func (s *CallSet) LoneWrites() map[[sha256.Size]byte]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	byRoute, lone := map[route][]*callKind{}, map[[sha256.Size]byte]int{}
	for _, kind := range s.kinds {
		byRoute[kind.route] = append(byRoute[kind.route], kind)
	}
	for key, kind := range s.kinds {
		isUnsteady := func(other *callKind) bool {
			return other != kind && (other.count <= 2 || other.first >= kind.first || other.last <= kind.last)
		}
		if others := byRoute[kind.route]; kind.count <= 2 && slices.Contains([]string{"POST", "PUT", "PATCH", "DELETE"}, kind.verb) &&
			len(others) > 1 && !slices.ContainsFunc(others, isUnsteady) {
			lone[key] = kind.first
		}
	}
	return lone
}

// ConfirmLoneWrites takes those of an earlier trial, whose rounds began late minutes sooner in the day. One that
// came in the same minute of both came neither by chance nor by a count of rounds.
func (s *CallSet) ConfirmLoneWrites(earlier map[[sha256.Size]byte]int, late int) {
	const minutes = 24 * 60
	lone := s.LoneWrites()
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, round := range lone {
		before, came := earlier[key]
		// The clock has moved on between them, and beginning late may have shifted a slow loop's rounds.
		sooner := (before - round + minutes) % minutes
		s.kinds[key].isJobLike = came && sooner >= min(late, 1) && sooner <= 2*late+1
	}
}

// explains reports whether the set has a kind of call. For one that was made only
// now and then its route will do, since a loop may pick what it asks for by chance.
func (s *CallSet) explains(key [sha256.Size]byte, kind *callKind, rounds int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.kinds[key] != nil || 2*kind.count < rounds && s.routes[kind.route]
}

// Days is what a function called at different times.
type Days struct {
	StartUp CallSet // what any restart calls too
	Years   CallSet // as its clocks moved by years
	Hours   CallSet // as its date stood, within HalfADay

	Spells []*CallSet // as both clocks moved, in each Spell that was tried

	Rounds int // of Years
}

// Jobs returns the hosts and databases, unless excused, that got a call only over the years.
// A reload is none, since start-up has read the same.
func (d *Days) Jobs(fn manifest.Function) (names []string) {
	d.Years.mu.Lock()
	defer d.Years.mu.Unlock()
	for key, kind := range d.Years.kinds {
		name := spelling(fn, Call{To: kind.to, Database: kind.database})
		rounds := d.Rounds
		if kind.isJobLike {
			rounds = 0
		}
		lacks := func(s *CallSet) bool { return !s.explains(key, kind, rounds) }
		isFrequent := len(d.Spells) > 0 && !slices.ContainsFunc(d.Spells, lacks)
		if !d.StartUp.explains(key, kind, d.Rounds) && lacks(&d.Hours) && !isFrequent && !slices.Contains(fn.RepeatingJobs, name) {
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
		fmt.Sprintf("a background job calls %s when the date or the time of day has changed, or only after %.0f hours or more.", strings.Join(names, " and "), HalfADay.Hours()),
		"A clone starts from the snapshot, and may do so every few thousand requests. From the job's first time on, each such start would run it. " +
			"Run a daily job in a program of its own. If it only reloads, make the same call in an init function too.",
		"If the job may run at any time and any number of times, put this line in " + manifest.FileName + ":",
		manifestLine("repeating_jobs", fn.RepeatingJobs, names),
	}, "\n"))
}
