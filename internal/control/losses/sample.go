// Package losses says what real traffic has lost, and why. Each node records a sample a second on its own disk. A report
// gathers those of the seconds with losses, and gives them to the diagnosis of package rehearsal.
package losses

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// Counts are of the requests that entered at a node.
type Counts struct {
	Real, Rehearsed score.Counts
	RateLimited     int64
	// Timed answers waited for a handler, and were in it, for so many microseconds in all.
	Timed, Waited, Ran int64
	// A waiting room gave so many places and passes. Those who got a pass had waited so many milliseconds in all.
	Lined, Passes, Stood int64
	Errors               map[string]int64 `json:",omitempty"`
}

func (c *Counts) numbers() []*int64 {
	numbers := []*int64{&c.RateLimited, &c.Timed, &c.Waited, &c.Ran}
	for _, outcome := range []score.Outcome{score.Good, score.Late, score.Refused, score.Failed, score.Wrong} {
		numbers = append(numbers, &c.Real[outcome], &c.Rehearsed[outcome])
	}
	return append(numbers, &c.Lined, &c.Passes, &c.Stood)
}

// add adds other, or with a sign of -1 takes it away.
func (c *Counts) add(other Counts, sign int64) {
	theirs := other.numbers()
	for i, n := range c.numbers() {
		*n += sign * *theirs[i]
	}
	for kind, n := range other.Errors {
		if c.Errors == nil {
			c.Errors = map[string]int64{}
		}
		if c.Errors[kind] += sign * n; c.Errors[kind] == 0 {
			delete(c.Errors, kind)
		}
	}
}

// outcomes are those of real requests, and of rehearsed ones if they are wanted too.
func (c Counts) outcomes(rehearsals bool) score.Counts {
	if rehearsals {
		c.Real.Add(c.Rehearsed)
	}
	return c.Real
}

// A state is what a function has on a node. It is sampled when it changes, even with no traffic.
type state struct {
	quota, deadline, rights, ready, places, starting, queued int64
	replicas, arriving, full                                 int64
	failure                                                  string
}

// dormant states are not kept up, so that a node's record does not grow with the functions that it does not run.
func (s state) dormant() bool {
	return s == state{quota: s.quota, deadline: s.deadline, rights: s.rights}
}

// A sample is a function at the end of a second. Its counts are since the sample before.
type sample struct {
	at int64 // in Unix seconds
	state
	usedCores, startTime, runTime, hold          int64 // thousandths, and microseconds
	entered, answered, dropped, failed, lifetime int64 // as in rehearsal.Counters
	Counts
}

// The order of numbers is the format on disk and between nodes. Add only at the end.
func (s *sample) numbers() []*int64 {
	return append([]*int64{
		&s.at, &s.quota, &s.deadline, &s.rights, &s.ready, &s.places, &s.starting, &s.queued, &s.replicas, &s.arriving, &s.full,
		&s.usedCores, &s.startTime, &s.runTime, &s.hold, &s.entered, &s.answered, &s.dropped, &s.failed, &s.lifetime,
	}, s.Counts.numbers()...)
}

// words are the rare part of a record.
type words struct {
	Failure string           `json:"failure,omitempty"`
	Errors  map[string]int64 `json:"errors,omitempty"`
	Left    []string         `json:"left,omitempty"`
	Joined  []string         `json:"joined,omitempty"`
}

func (s *sample) encode() []byte {
	return encode(s.numbers(), words{Failure: s.failure, Errors: s.Errors})
}

// decoder returns a function that reads a record into s.
func (s *sample) decoder() func(record []byte) error {
	numbers := s.numbers()
	return func(record []byte) error {
		w, err := decode(record, numbers)
		s.failure, s.Errors = w.Failure, w.Errors
		return err
	}
}

// addCounters is Counts.add for the counters that a diagnosis goes by.
func (s *sample) addCounters(other *sample, sign int64) {
	s.entered, s.answered, s.dropped = s.entered+sign*other.entered, s.answered+sign*other.answered, s.dropped+sign*other.dropped
	s.failed, s.lifetime = s.failed+sign*other.failed, s.lifetime+sign*other.lifetime
}

// maxFailure bounds a start's error in a sample, in bytes.
const maxFailure = 300

func sampleOf(f *Function) sample {
	return sample{
		state: state{
			quota: int64(f.Quota), deadline: f.Deadline.Microseconds(), rights: int64(f.Rights), ready: int64(f.Ready), places: int64(f.Places),
			starting: int64(f.Starting), queued: int64(f.Queued), replicas: flag(f.Replicas), arriving: flag(f.Arriving), full: flag(f.Full),
			failure: f.Failure[:min(len(f.Failure), maxFailure)],
		},
		usedCores: thousandths(f.UsedCores), startTime: f.StartTime.Microseconds(), runTime: f.RunTime.Microseconds(), hold: f.Hold.Microseconds(),
		entered: int64(f.Entered), answered: int64(f.Answered), dropped: int64(f.Dropped), failed: int64(f.Failed), lifetime: f.Time.Microseconds(),
		Counts: f.Counts,
	}
}

func (s *sample) reading() rehearsal.FunctionReading {
	return rehearsal.FunctionReading{
		Quota: int(s.quota), Rights: int(s.rights), Ready: int(s.ready), Places: int(s.places), Starting: int(s.starting), Queued: int(s.queued),
		Replicas: s.replicas != 0, Arriving: s.arriving != 0, Full: s.full != 0, Failure: s.failure,
		UsedCores: float64(s.usedCores) / 1000, StartTime: micros(s.startTime), RunTime: micros(s.runTime), Hold: micros(s.hold),
		Counters: rehearsal.Counters{
			Entered: uint64(s.entered), Answered: uint64(s.answered), Dropped: uint64(s.dropped), Failed: uint64(s.failed), Time: micros(s.lifetime),
		},
	}
}

// A pulse is the node itself at the end of a second.
type pulse struct {
	at                                   int64
	cores, idleCores, roomFree, draining int64
	first, last                          int64    // of its run
	stalledFrom                          int64    // the last second that it recorded, if that is over stalledAfter ago
	left, joined                         []string // the members that it has just seen go and come
}

func (p *pulse) numbers() []*int64 {
	return []*int64{&p.at, &p.cores, &p.idleCores, &p.roomFree, &p.draining, &p.first, &p.last, &p.stalledFrom}
}

func (p *pulse) encode() []byte { return encode(p.numbers(), words{Left: p.left, Joined: p.joined}) }

func (p *pulse) decode(record []byte) error {
	w, err := decode(record, p.numbers())
	p.left, p.joined = w.Left, w.Joined
	return err
}

// A record is the count of its numbers, those as varints, and then any words as JSON.
func encode(numbers []*int64, w words) []byte {
	record := append(make([]byte, 0, 64), byte(len(numbers)))
	for _, n := range numbers {
		record = binary.AppendVarint(record, *n)
	}
	if w.Failure != "" || len(w.Errors) > 0 || len(w.Left)+len(w.Joined) > 0 {
		text, _ := json.Marshal(w) // plain data
		record = append(record, text...)
	}
	return record
}

var errRecord = errors.New("a record is not well formed")

// decode skips the numbers that a later version has added, and leaves 0 for those that an earlier one lacks.
func decode(record []byte, numbers []*int64) (w words, err error) {
	if len(record) == 0 {
		return w, errRecord
	}
	count, rest := int(record[0]), record[1:]
	for i := range max(count, len(numbers)) {
		var n int64
		if i < count {
			var size int
			if n, size = binary.Varint(rest); size <= 0 {
				return w, errRecord
			}
			rest = rest[size:]
		}
		if i < len(numbers) {
			*numbers[i] = n
		}
	}
	if len(rest) > 0 {
		err = json.Unmarshal(rest, &w)
	}
	return w, err
}

func flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

func thousandths(x float64) int64  { return int64(x * 1000) }
func micros(n int64) time.Duration { return time.Duration(n) * time.Microsecond }
