package load

import (
	"net"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// stillGenerator has 40 nodes at home and 160 elsewhere. Its loop never runs, so no connection finishes opening.
func stillGenerator(t *testing.T, home int) *generator {
	s, err := scenario.Parse("test.yaml", []byte(`
fleet: {sites: [40, 100, 60]}
functions: [{name: checkout, heap_mb: 8, service_ms: 1, quota: 4, traffic: {rps: [[0, 1], [1, 1]]}}]`))
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || listenErr != nil {
		t.Fatal(err, listenErr)
	}
	t.Cleanup(func() { listener.Close() })
	job := Job{Scenario: s, Gateways: map[string]string{}, Home: s.Fleet.Nodes()[home].Name}
	for _, n := range s.Fleet.Nodes() {
		job.Gateways[n.Name] = "http://" + listener.Addr().String()
	}
	g, err := newGenerator(job)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { g.shutDown() })
	return g
}

func TestAWaitingBuyerOpensTwoConnectionsAtMost(t *testing.T) {
	g := stillGenerator(t, 0)
	g.route(&buyer{})
	for _, n := range g.nodes {
		g.avoid(n, silent)
	}
	if g.open != 2 {
		t.Errorf("it opened %d while every node fell silent in turn", g.open)
	}
}

func TestALostSitesBuyersGoToFewNodesEachAndCoverTheRestEvenly(t *testing.T) {
	homes := map[string]int{}
	for home := range 40 {
		g, used := stillGenerator(t, home), map[string]bool{}
		for _, n := range g.sites[0].nodes {
			n.health = refusing
		}
		for range 200 {
			used[g.standIn(0).name] = true
		}
		for name := range used {
			homes[name]++
		}
	}
	for name, count := range homes {
		if len(homes) != 160 || count != 40*refugeNodes/160 {
			t.Fatalf("%s, one of %d nodes, takes the buyers of %d", name, len(homes), count)
		}
	}
}

func TestHealthChecksOfALostSiteTakeTurns(t *testing.T) {
	g := stillGenerator(t, 0)
	for _, n := range g.sites[0].nodes {
		n.health = refusing
	}
	checks := 0
	for now := time.Duration(0); now < time.Second; now += tick {
		g.keepHouse(now)
		for _, c := range g.conns {
			checks++
			g.close(c)
		}
	}
	if most := int(time.Second / probeGap); checks < 40 || checks > most {
		t.Errorf("there were %d in a second, want up to %d", checks, most)
	}
}

func TestFewConnectionsOpenAtOnceToOtherSitesAndNoBuyerIsDropped(t *testing.T) {
	const buyers = 1000
	g := stillGenerator(t, 0)
	for _, n := range g.sites[0].nodes {
		n.health, n.nextProbe = refusing, never
	}
	for range buyers {
		g.route(&buyer{})
	}
	for _, n := range g.refuge.nodes {
		g.avoid(n, silent)
	}
	queued := 0
	for _, n := range g.nodes {
		queued += len(n.queue)
	}
	if g.open != leastAbroad || queued != buyers {
		t.Fatalf("it opened %d, and %d of %d buyers wait", g.open, queued, buyers)
	}
	for _, c := range g.conns {
		g.close(c)
	}
	for _, n := range g.nodes {
		n.nextProbe = never
		g.tend(n, 0, 0, 0)
	}
	if g.open != leastAbroad {
		t.Errorf("once those had ended, it opened %d", g.open)
	}
}
