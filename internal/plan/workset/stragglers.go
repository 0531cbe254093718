package workset

import "time"

// Clones serve only once nearly all of the set is here, so its last chunks must not wait for whichever slow node was
// to bring them. They are asked for as faults are. journal/decisions/lazy-servers.md has the evidence.

const (
	// The last chunks are one part in lastPart of the set. They are late after lateAfter, if twice as many others have come meanwhile.
	lastPart, lateAfter = 16, 100 * time.Millisecond
	// AtOnce of them are waited for. More would make a fault seem slower than it is.
	AtOnce = 8
)

// Stragglers watches the end of a set's arrival. The zero value works.
type Stragglers struct {
	watching bool
	since    time.Duration
	rest     int // the chunks outside the set that were missing then
}

// AreLate is asked again and again. It reads only the counts of chunks, and Elapsed.
func (s *Stragglers) AreLate(a Arrival) bool {
	rest := a.Missing - a.SetMissing
	if few := a.SetMissing > 0 && a.SetMissing*lastPart <= a.SetChunks; !few || !s.watching {
		*s = Stragglers{few, a.Elapsed, rest}
		return false
	}
	return a.Elapsed-s.since >= lateAfter && s.rest-rest >= 2*a.SetMissing
}
