package instances

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
)

func TestAHeldRequestWakesSeldomAndInTime(t *testing.T) {
	const startBy = time.Second
	held, wakes := time.Duration(0), 0
	for ; held <= startBy; wakes++ {
		held += HoldStep(held, startBy-held)
	}
	if wakes > 60 || held > startBy+time.Millisecond {
		t.Errorf("it woke %d times, the last after %v", wakes, held)
	}
}

func TestAQueueHasOverflowedFromAWaitInVainUntilALaneIsFree(t *testing.T) {
	h, p, _ := servingPool(1, 1)
	overflowed := func() bool {
		h.pass(time.Millisecond)
		return p.Prospect(1, chain.Rank{}, false).Overflowed
	}
	overflowed()
	in := p.TakeIdle()
	r, _ := p.Join(1)
	if overflowed() {
		t.Error("it has overflowed, though its lane is only busy")
	}
	if p.Abandon(r, true); !overflowed() {
		t.Error("it has not overflowed, though a request has waited in vain")
	}
	if p.Release(in); overflowed() || p.TakeIdle() == nil || overflowed() {
		t.Error("it has still overflowed, though its lane came free")
	}
}
