package gateway

import (
	"testing"
	"time"
)

// Clients come to the first of two sites, which has room for 16 instances.
var twoSites = map[string]layout{
	"quick clones":    {rights: []int{16, 16}, siteEach: true, start: 10 * ms},
	"servers' clones": {rights: []int{16, 16}, siteEach: true, start: 150 * ms},
	"replicas":        {rights: []int{16, 16}, siteEach: true, start: 200 * ms, cold: true, min: 1},
	"slow replicas":   {rights: []int{16, 16}, siteEach: true, start: time.Second, deadline: 6 * time.Second, cold: true, min: 1},
}

func TestSlowRequestsThatFillASiteGoToAnother(t *testing.T) {
	onEach(t, twoSites, func(t *testing.T, p *plannedFleet) {
		p.clients.Go(func() { p.stream(10, 20*time.Second, 2*ms, 5, 1) })
		time.Sleep(3 * time.Second)
		for buyer := range 20 {
			p.send(0, buyer, 9*time.Second)
		}
		p.wantNoneRefused(t, "in a burst of 20")
	})
}

func TestQuickRequestsThatFillASiteGoToAnother(t *testing.T) {
	for name, rights := range map[string][]int{"no room": {16, 16}, "no rights": {4, 28}} {
		l := layout{rights: rights, siteEach: true, start: 600 * ms, cold: true, min: 1}
		onEach(t, map[string]layout{name: l}, func(t *testing.T, p *plannedFleet) {
			perSecond := float64(rights[0]+3) * 20
			p.stream(perSecond, 8*time.Second, 50*ms, 500, 1)
			p.mu.Lock()
			p.asked, p.refused = 0, 0
			p.mu.Unlock()
			p.stream(perSecond, 10*time.Second, 50*ms, 500, 1)
			p.wantNoneRefused(t, "with three instances' load too much, after 8 s")
		})
	}
}

func TestSiteWithRoomStartsNoReplicaInAnother(t *testing.T) {
	onEach(t, map[string]layout{"replicas": twoSites["replicas"]}, func(t *testing.T, p *plannedFleet) {
		p.stream(20, 3*time.Second, 50*ms, 500, 1)
		p.stream(100, 10*time.Second, 50*ms, 500, 1)
		if away := p.functions[1].pool.Status().Local.Live; away > 0 {
			t.Errorf("the other site runs %d instances", away)
		}
		p.take()
	})
}

var twoSitesOfTwo = map[string]layout{
	"clones":   {rights: []int{16, 16, 16, 16}, pairs: true, start: 150 * ms},
	"replicas": {rights: []int{16, 16, 16, 16}, pairs: true, start: 200 * ms, cold: true, min: 1},
	"patient":  {rights: []int{16, 16, 16, 16}, pairs: true, start: 200 * ms, deadline: 20 * time.Second, cold: true, min: 1},
}

// The slow requests outlast the deadline, so one that waits behind them is refused.
func TestRequestsThatWaitAtAPeerMoveToAnotherSite(t *testing.T) {
	onEach(t, twoSitesOfTwo, func(t *testing.T, p *plannedFleet) {
		p.clients.Go(func() { p.stream(10, 20*time.Second, 2*ms, 5, 1) })
		time.Sleep(3 * time.Second)
		for buyer := range 36 {
			p.send(0, buyer, 25*time.Second)
		}
		p.wantNoneRefused(t, "in a burst of 36, with room for 32 in their own site")
	})
}

func TestPatientRequestsDoNotWaitBesideAnotherSitesIdleReplicas(t *testing.T) {
	l := layout{rights: []int{4, 4, 4, 4}, pairs: true, start: time.Second, deadline: 20 * time.Second, cold: true, min: 16}
	onEach(t, map[string]layout{"all started": l}, func(t *testing.T, p *plannedFleet) {
		for round := range 5 {
			p.stream(10, 5*time.Second, 2*ms, 5, 1)
			for buyer := range 14 {
				p.send(0, buyer, 5*time.Second)
				time.Sleep(time.Duration(round) * 20 * ms)
			}
			sent := time.Now()
			p.wantNoneRefused(t, "with lanes for 8 in their own site")
			if waited := time.Since(sent) - 5*time.Second; waited > 3*time.Second {
				t.Errorf("in round %d a request waited %v", round, waited)
			}
		}
	})
}

func TestSteadySlowRequestsNearlyFillASite(t *testing.T) {
	onEach(t, twoSitesOfTwo, func(t *testing.T, p *plannedFleet) {
		p.clients.Go(func() { p.stream(100, 33*time.Second, 2*ms, 50, 1) })
		time.Sleep(3 * time.Second)
		p.stream(14, 30*time.Second, 2*time.Second, 3, 1)
		p.wantNoneRefused(t, "with about 28 open")
	})
}
