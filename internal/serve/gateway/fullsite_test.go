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
		if away := p.functions[1].pool.Status().Local().Live; away > 0 {
			t.Errorf("the other site runs %d instances", away)
		}
		p.take()
	})
}
