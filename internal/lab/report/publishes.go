package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/telemetry/score"
)

// StaleAfter is how long after a publish event an answer may still come from the data before it.
const StaleAfter = 15 * time.Second

// A Publish is the result of one publish event.
type Publish struct {
	AtS float64 `json:"at_s"`
	// PublishedS runs from the event until the deploy returned. It is nil if that failed.
	PublishedS *float64 `json:"published_s"`
	// FreshS runs from the event until 99% of the answers in every later second have its
	// data, or newer. It is nil if that never came about.
	FreshS *float64 `json:"fresh_s"`
	// WireShare is the median of PublishObservation.WireShares, or nil.
	WireShare *float64 `json:"wire_share"`
}

// A PublishObservation is what a test bed saw of a publish event that succeeded.
type PublishObservation struct {
	Ended time.Duration
	// WireShares has an entry for each node that held the last revision and received any of
	// this one: those bytes, over the image's size on the wire.
	WireShares []float64
}

// A VersionTally follows which data a function's correct answers came from.
type VersionTally struct {
	EventsAt []time.Duration       `json:"events_at_ns"` // of version 2 and those after it
	Answers  map[int]map[int]int64 `json:"answers"`      // by version, and the step in which they came
	// Overdue were counted as good, and are late if their data turns out to have been replaced.
	// A load generator cannot know that, since a publish may fail.
	Overdue map[overdue]int64 `json:"overdue"`
}

// overdue is a group of answers, and where the tally has them.
type overdue struct {
	reads              string // each oldRead that they rest on, as a line
	step, scored, site int    // scored is -1 outside the window
}

// An oldRead is data that should have been replaced by the time that it was read.
type oldRead struct {
	DataRead
	wanted int // the newest version whose event was over StaleAfter before
}

func (o overdue) MarshalText() ([]byte, error) {
	return append(fmt.Appendln(nil, o.step, o.scored, o.site), o.reads...), nil
}

func (o *overdue) UnmarshalText(text []byte) error {
	_, o.reads, _ = strings.Cut(string(text), "\n")
	_, err := fmt.Sscan(string(text), &o.step, &o.scored, &o.site)
	return err
}

// A DataRead is the version of a function's data that an answer rests on. A version of 0 is unknown.
type DataRead struct{ Function, Version int }

// AddVersion follows Add for a correct answer, with the data that it read and that its calls did.
func (t *Tally) AddVersion(function, site int, due, latency time.Duration, version int, called ...DataRead) {
	f := &t.Functions[function]
	if f.Versions == nil {
		return
	}
	group := overdue{step: f.stepOf(due), scored: -1, site: site}
	if t.Score.Contains(due) {
		group.scored = int((due - t.Score.From) / Step)
	}
	for _, read := range append([]DataRead{{function, version}}, called...) {
		versions := t.Functions[read.Function].Versions
		if versions == nil || read.Version == 0 {
			continue
		}
		versions.add(read.Version, int((due+latency)/Step), 1)
		if longAgo, _ := slices.BinarySearch(versions.EventsAt, due+latency-StaleAfter); read.Version <= longAgo {
			group.reads += fmt.Sprintln(read.Function, read.Version, 1+longAgo)
		}
	}
	if group.reads != "" && latency <= t.Deadline {
		f.Versions.Overdue[group]++
	}
}

func (v *VersionTally) add(version, step int, count int64) {
	if v.Answers[version] == nil {
		v.Answers[version] = map[int]int64{}
	}
	v.Answers[version][step] += count
}

func (v *VersionTally) merge(other *VersionTally) {
	for version, steps := range other.Answers {
		for step, count := range steps {
			v.add(version, step, count)
		}
	}
	for group, count := range other.Overdue {
		v.Overdue[group] += count
	}
}

// versionsFit reports whether b's versions can be merged into a's.
func versionsFit(a, b FunctionTally) bool {
	if a.Versions == nil || b.Versions == nil {
		return a.Versions == b.Versions
	}
	for g := range b.Versions.Overdue {
		if min(g.step, g.site) < 0 || g.step >= len(a.Steps) || g.scored >= len(a.Scored) || g.site >= len(a.Sites) {
			return false
		}
	}
	return slices.Equal(a.Versions.EventsAt, b.Versions.EventsAt)
}

// withStaleAsLate returns a copy in which answers from replaced data are late. Publishes are by function, and then by version.
func (f FunctionTally) withStaleAsLate(published map[int]map[int]PublishObservation) *FunctionTally {
	if f.Versions == nil {
		return &f
	}
	f.Steps, f.Scored, f.Sites = slices.Clone(f.Steps), slices.Clone(f.Scored), slices.Clone(f.Sites)
	for group, count := range f.Versions.Overdue {
		if !group.replaced(published) {
			continue
		}
		change := Counts{Good: -count, Late: count}
		f.Steps[group.step].Add(change)
		if group.scored >= 0 {
			f.Scored[group.scored].Add(change)
			f.Sites[group.site].Add(change)
		}
	}
	return &f
}

func (o overdue) replaced(published map[int]map[int]PublishObservation) bool {
	for line := range strings.Lines(o.reads) {
		var read oldRead
		fmt.Sscan(line, &read.Function, &read.Version, &read.wanted)
		for version := range published[read.Function] {
			if read.Version < version && version <= read.wanted {
				return true
			}
		}
	}
	return false
}

func (f *FunctionTally) publishes(published map[int]PublishObservation) []Publish {
	results := []Publish{}
	if f.Versions == nil {
		return results
	}
	for i, at := range f.Versions.EventsAt {
		version := i + 2
		result := Publish{AtS: Seconds(at), FreshS: f.Versions.freshAfter(version, at, len(f.Steps))}
		if seen, ok := published[version]; ok {
			result.PublishedS, result.WireShare = new(Seconds(seen.Ended-at)), median(seen.WireShares)
		}
		results = append(results, result)
	}
	return results
}

// freshAfter looks at the second that begins with each step, for the last in which over 1% of the answers were older.
func (v *VersionTally) freshAfter(version int, at time.Duration, steps int) *float64 {
	old, all := make([]int64, steps), make([]int64, steps)
	seen := false
	for answered, counts := range v.Answers {
		seen = seen || answered >= version
		for step, count := range counts {
			if step < 0 || step >= steps {
				continue
			}
			all[step] += count
			if answered < version {
				old[step] += count
			}
		}
	}
	fresh, last := at, max(0, steps-score.StepsPerSecond)
	for from := min(int(at/Step), last); from <= last; from++ {
		var older, answers int64
		for step := from; step < min(from+score.StepsPerSecond, steps); step++ {
			older, answers = older+old[step], answers+all[step]
		}
		if 100*older > answers {
			fresh, seen = time.Duration(from+1)*Step, seen && from < last
		}
	}
	if !seen {
		return nil
	}
	return new(Seconds(fresh - at))
}

// median is nil if there are no values.
func median(values []float64) *float64 {
	if len(values) == 0 {
		return nil
	}
	return &slices.Sorted(slices.Values(values))[len(values)/2]
}

func (p Publish) String() string {
	if p.PublishedS == nil {
		return fmt.Sprintf("at %g s: failed", p.AtS)
	}
	return fmt.Sprintf("at %g s: published after %.1f s, fresh after %s, wire share %s",
		p.AtS, *p.PublishedS, optional(p.FreshS, " s"), optional(p.WireShare, ""))
}
