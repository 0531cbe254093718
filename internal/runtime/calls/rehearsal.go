package calls

import (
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
)

// mark takes a call's suspects. Even a lone one is no proof: the call may be a timer's, for a real order that was answered earlier.
// mu is held.
func (c *Caller) mark(proof Proof, suspects []*Request, now time.Time) Mark {
	switch {
	case proof == Rehearsed:
		return Rehearsal
	case proof == Real:
	case slices.ContainsFunc(suspects, func(r *Request) bool { return r.rehearsal }),
		len(suspects) == 0 && now.Sub(c.rehearsedAt) < rehearsalLingers:
		return MaybeRehearsal
	}
	return Unmarked
}
