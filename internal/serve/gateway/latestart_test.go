package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func (p *plannedFleet) sendSlowBurst() {
	p.stream(10, 5*time.Second, 2*ms, 1, 1)
	for buyer := range 7 {
		p.send(0, buyer, 2*p.deadline)
	}
}

func TestBurstOfSlowRequestsIsServedThoughAStartTakesMostOfTheDeadline(t *testing.T) {
	layouts := map[string]layout{}
	for deadline, starts := range map[time.Duration][]time.Duration{
		250 * ms:         {125 * ms, 150 * ms},
		time.Second:      {700 * ms, 750 * ms, 800 * ms},
		10 * time.Second: {8500 * ms},
	} {
		for _, start := range starts {
			for _, rights := range [][]int{{8, 8}, {4, 4, 4, 4}, {0, 8, 8}} {
				layouts[fmt.Sprint(start, " of ", deadline, rights)] = layout{rights: rights, start: start, deadline: deadline, cold: true, min: 1}
			}
		}
	}
	onEach(t, layouts, func(t *testing.T, p *plannedFleet) {
		p.sendSlowBurst()
		p.wantNoneRefused(t, "in a burst of seven")
	})
}

func TestBurstOfSlowRequestsIsServedThoughAStartOnlyJustFits(t *testing.T) {
	bug := testenv.KnownBug(t, "K31")
	tight := layout{rights: []int{4, 4, 4, 4}, start: 860 * ms, deadline: time.Second, cold: true, min: 1}
	onEach(t, map[string]layout{"replicas": tight}, func(t *testing.T, p *plannedFleet) {
		p.sendSlowBurst()
		if _, refused, started := p.take(); started == 0 {
			t.Error("no instance was started")
		} else if refused > 0 {
			bug.Errorf("%d of 7 were refused", refused)
		}
	})
}
