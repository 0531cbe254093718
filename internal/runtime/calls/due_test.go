package calls

import (
	"testing"
	"testing/synctest"
	"time"
)

const ms, deadline = time.Millisecond, 250 * time.Millisecond

// sell runs a request that has waited so long, calls at once, and goes on for rest. It returns the time that its call was given.
func sell(t *testing.T, c *Caller, waited, rest time.Duration, answered bool) time.Duration {
	r := begin(WithDue(t.Context(), time.Now().Add(deadline-waited)), c, clients("a"))
	defer r.End()
	made := c.BeginCall(Clues{}, nil)
	if made.Hurry("pricing", deadline); answered {
		made.Answered()
	}
	made.End()
	time.Sleep(rest)
	return deadline - made.Terms.Sooner
}

func TestACallGetsWhatItsBuyerCanSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCaller()
		if got := sell(t, c, 50*ms, 100*ms, true); got != 200*ms {
			t.Errorf("the first request's call got %v of the 200 ms that were left", got)
		}
		for i := range 200 { // among pages, some exports, and some that stop at a refusal
			if sell(t, c, 0, 100*ms, true); i%10 == 0 {
				sell(t, c, 0, 5*time.Second, true)
			}
			sell(t, c, 0, 0, false)
		}
		if got := sell(t, c, 50*ms, 100*ms, true); got < 80*ms || got > 105*ms {
			t.Errorf("with 200 ms left, of which the caller needs 100, the call got %v", got)
		}
	})
}

func TestACallerThatOutlastsItsDeadlineHurriesNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exports := newCaller()
		sell(t, exports, 0, 5*time.Second, true)
		if got := sell(t, exports, 200*ms, 5*time.Second, true); got != deadline {
			t.Errorf("an export's call got %v", got)
		}

		c := newCaller()
		sooner := func(clues Clues) time.Duration {
			made := c.BeginCall(clues, nil)
			defer made.End()
			made.Hurry("pricing", deadline)
			return made.Terms.Sooner
		}
		for _, id := range []string{"a", "b", "c"} {
			begin(WithDue(t.Context(), time.Now().Add(100*ms)), c, clients(id))
		}
		if unknown, first, again := sooner(Clues{}), sooner(Clues{RequestID: []byte("a")}), sooner(Clues{RequestID: []byte("a")}); unknown != 0 || first != 150*ms || again != 0 {
			t.Errorf("needed sooner: nobody's call by %v, a request's first by %v, and its second by %v", unknown, first, again)
		}
		time.Sleep(time.Second)
		if late := sooner(Clues{RequestID: []byte("b")}); late != 0 {
			t.Errorf("a call after the deadline is needed %v sooner", late)
		}
	})
}
