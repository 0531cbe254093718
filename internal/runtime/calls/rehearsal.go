package calls

import (
	"bytes"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// A Mark says whether a call is a rehearsal's.
type Mark uint8

// The marks. A callee may skip a charge for Rehearsal, so no guess leads to it.
const (
	Unmarked       Mark = iota
	MaybeRehearsal      // the instance has a rehearsal's requests, and nothing says whose the call is
	Rehearsal
)

// rehearsalLingers is how long after a rehearsal's request a call with no request open may be for that one.
const rehearsalLingers = time.Minute

// AddTo writes the mark into a request.
func (m Mark) AddTo(request *abi.Builder) {
	switch m {
	case MaybeRehearsal:
		request.AddField([]byte(abi.MaybeRehearsalHeader), []byte("1"))
	case Rehearsal:
		request.AddField([]byte(abi.RehearsalHeader), []byte("1"))
	}
}

// A Proof is what a call itself shows of whether its work is real.
type Proof uint8

// The proofs.
const (
	NoProof Proof = iota
	Real
	Rehearsed
	// InRehearsal says that it has a rehearsed request's trace or context. So may a loop which that request began, and which settles all orders.
	InRehearsal
)

// mark takes a call's suspects. Even a lone one is no proof: the call may be a timer's, for a real order that was answered earlier.
// mu is held.
func (c *Caller) mark(clues Clues, suspects []*Request, now time.Time) Mark {
	named := func(r *Request) bool {
		trace := traceOf(clues.Traceparent)
		return r.rehearsal && (bytes.Equal(r.id, clues.ContextOf) || trace != nil && bytes.Equal(traceOf(r.Traceparent), trace))
	}
	switch proof := clues.Proof; {
	case proof == Rehearsed, proof == InRehearsal && (slices.ContainsFunc(suspects, named) || c.onlyRehearses(now)):
		return Rehearsal
	case proof == InRehearsal:
		return MaybeRehearsal
	case proof == Real:
	case slices.ContainsFunc(suspects, func(r *Request) bool { return r.rehearsal }),
		len(suspects) == 0 && now.Sub(c.rehearsedAt) < rehearsalLingers:
		return MaybeRehearsal
	}
	return Unmarked
}

// onlyRehearses reports whether a rehearsal is under way, and no buyer has come since well before the instance's first. mu is held.
func (c *Caller) onlyRehearses(now time.Time) bool {
	return now.Sub(c.rehearsedAt) < rehearsalLingers && c.firstRehearsedAt.Sub(c.boughtAt) > rehearsalLingers
}
