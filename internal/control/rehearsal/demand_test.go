package rehearsal

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/telemetry/score"
)

func TestAdviceForACalleeCountsTheRequestsThatItsCallerRefused(t *testing.T) {
	e := overloaded(score.Refused, func(_ int, shop, fraud *State) {
		shop.Quota, shop.Answered, shop.Dropped = 2, 20, 80
		fraud.Quota, fraud.Offered, fraud.Answered, fraud.Queued, fraud.Latency = 2, 20, 20, 9, 500*ms
	})
	e.Moments = e.Moments[3:] // so the callee never saw the whole load
	// An instance answers 10 a second, and 100 would come.
	if found := Diagnose(e); !strings.Contains(found[0].Advice, "set fraud --quota 13") {
		t.Errorf("found %+v", found)
	}
}

func TestAHostThatTurnsSlowIsNotTakenForTheQuota(t *testing.T) {
	// From the second second on, four places answer so many requests in a quarter of one. The run time still shows 40 ms.
	for answers, want := range map[uint64]Cause{0: Host, 2: Host, 25: Quota} {
		plan := Plan{To: 200, For: 5 * time.Second, Deadline: time.Second}
		e, h := Evidence{Function: "shop", Plan: plan, Tally: NewTally(plan)}, History{}
		shop := FunctionReading{Quota: 2, Ready: 2, Places: 4, Hosts: []string{"pay:443"}, RunTime: 40 * ms}
		for at := time.Duration(0); at <= plan.For; at += 250 * ms {
			answered, took := uint64(10), 40*ms
			if at > 2*time.Second {
				answered, took, shop.Queued, shop.Dropped = answers, 900*ms, 20, shop.Dropped+25
			}
			shop.Answered, shop.Time = shop.Answered+answered, shop.Time+time.Duration(answered)*took
			h.Add(at, []Reading{{Cores: 8, IdleCores: 7, Functions: map[string]FunctionReading{"shop": shop}}}, 0)
		}
		for step := 20; step < 50; step++ {
			e.Tally.Steps[step][score.Refused] = 10
		}
		e.Moments, e.Tally.Steps[0][score.Good] = h.Moments, 4
		if found := Diagnose(e); len(found) != 1 || found[0].Cause != want {
			t.Errorf("with %d answers, found %+v; want %s", answers, found, want)
		}
	}
}
