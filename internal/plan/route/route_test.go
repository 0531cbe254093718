package route

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

func TestSilentPeersAreWaitedForOnlyByANodeWithNoInstance(t *testing.T) {
	r := New("self", 0, rand.New(rand.NewPCG(1, 2)), func(string) bool { return false })
	r.SetTable(0, &Table{Peers: []Peer{{Node: "peer", Weight: 1}}}, func(string) {})
	r.sent(peer)
	r.replied(0, peer, 0)
	for wait, want := range map[time.Duration]Verdict{pool.Never: Park, time.Second: Refuse} {
		q := Question{Origin: Client, Budget: 250 * time.Millisecond, Prospect: Prospect{Wait: wait, Service: 3 * time.Millisecond}}
		if got := r.choose(0, q).Verdict; got != want {
			t.Errorf("with a wait of %v here, the verdict is %v; want %v", wait, got, want)
		}
	}
}

const testBudget, testService = 250 * time.Millisecond, 3 * time.Millisecond

var peer = queue{node: "peer"}

func onePeer() *Router {
	r := New("self", 0, rand.New(rand.NewPCG(1, 2)), func(string) bool { return true })
	r.SetTable(0, &Table{Peers: []Peer{{Node: "peer", Weight: 1}}}, func(string) {})
	return r
}

func TestSlowHopsKeepRequestsAtHome(t *testing.T) {
	q := Question{Origin: Client, Budget: testBudget, Prospect: Prospect{Wait: 30 * time.Millisecond, Service: testService}}
	for hop, want := range map[time.Duration]Verdict{time.Millisecond: Forward, 50 * time.Millisecond: Queue} {
		r, now := onePeer(), time.Duration(0)
		for i := 0; i < 50 && r.choose(now, q).Verdict == Forward; i++ {
			r.sent(peer)
			now += testService + hop
			r.replied(now, peer, 0)
		}
		if got := r.choose(now, q).Verdict; got != want {
			t.Errorf("with hops of %v the verdict is %v, want %v", hop, got, want)
		}
		if r.choose(now+2*time.Second, q).Verdict != Forward {
			t.Errorf("hops of %v were never tried again", hop)
		}
	}
}

func TestANodeThatRefusesIsOfferedLittle(t *testing.T) {
	r, q := onePeer(), Question{Origin: Client, Budget: testBudget, Prospect: Prospect{Wait: pool.Never, Service: testService}}
	offer := func(now time.Duration) (sent int) {
		for ; sent < 10 && r.choose(now, q).Verdict == Forward; sent++ {
			r.sent(peer)
		}
		return sent
	}
	r.sent(peer)
	r.replied(0, peer, 100*time.Millisecond)
	r.refused(0, peer)
	if atOnce, later := offer(0), offer(pause); atOnce != 0 || later != 1 {
		t.Errorf("it was offered %d at once and %d after the pause, want 0 and 1", atOnce, later)
	}
	r.replied(2*pause, peer, 0)
	if sent := offer(2 * pause); sent != 10 {
		t.Errorf("once its queue had gone it was offered only %d", sent)
	}
}

// refuse has the peer turn one request down, quoting a wait.
func refuse(r *Router, now, wait time.Duration) {
	r.sent(peer)
	r.replied(now, peer, wait)
	r.refused(now, peer)
}

// burst is how many of ten requests at once a node with no instance forwards.
func burst(r *Router, now time.Duration) (sent int) {
	q := Question{Origin: Client, Budget: 5 * time.Second, Prospect: Prospect{Wait: pool.Never, Service: testService}}
	for ; sent < 10 && r.choose(now, q).Verdict == Forward; sent++ {
		r.sent(peer)
	}
	return sent
}

func TestAnOldRefusalDoesNotNarrowTheNextBurst(t *testing.T) {
	r := onePeer()
	refuse(r, 0, time.Second)
	if sent := burst(r, 10*time.Second); sent != 10 {
		t.Errorf("ten seconds after a refusal the node was offered only %d", sent)
	}

	r = onePeer()
	refuse(r, 0, time.Second)
	if first, second := burst(r, pause), burst(r, 10*time.Second); first != 1 || second != 0 {
		t.Errorf("a full node that owes a reply was offered %d and then %d, want 1 and 0", first, second)
	}
}

func TestARefusalByANodeWithNoInstanceIsNoOverload(t *testing.T) {
	q := Question{Origin: Client, Budget: 5 * time.Second, Prospect: Prospect{Wait: pool.Never, Service: testService}}
	for quoted, want := range map[time.Duration]Verdict{pool.Never: Park, 10 * time.Second: Refuse} {
		r := onePeer()
		refuse(r, 0, quoted)
		if got := r.choose(0, q).Verdict; got != want {
			t.Errorf("after a refusal that quoted %v the verdict is %v, want %v", quoted, got, want)
		}
	}

	r := onePeer()
	refuse(r, 0, pool.Never)
	if sent := burst(r, pause); sent != 1 {
		t.Fatalf("a node with no instance was offered %d", sent)
	}
	r.replied(2*pause, peer, 100*time.Millisecond)
	if sent := burst(r, 2*pause); sent != 10 {
		t.Errorf("once it had an instance it was offered only %d", sent)
	}
}

func TestLargeFleetOffersAFarNodeLittleUntilItAnswers(t *testing.T) {
	r := New("self", 0, rand.New(rand.NewPCG(1, 2)), func(string) bool { return true })
	r.SetTable(0, &Table{Sites: []Site{{Nodes: []string{"peer"}, Weight: 1}}, Export: 1, Senders: 800}, func(string) {})
	first := burst(r, 0)
	q := Question{Origin: Client, Budget: 5 * time.Second, Prospect: Prospect{Wait: pool.Never, Service: testService}}
	if verdict := r.choose(0, q).Verdict; first != 2 || verdict != Park {
		t.Fatalf("it was offered %d, and the next request's verdict is %v", first, verdict)
	}
	for range first {
		r.replied(pause, peer, 0)
	}
	if second := burst(r, pause); second != 2*first {
		t.Errorf("after its answers it was offered %d", second)
	}
}

func TestAnyNodeOfASiteIsFoundIfItAloneAnswers(t *testing.T) {
	table := &Table{Sites: []Site{{Nodes: []string{"a", "b", "c", "d", "e"}, Weight: 1}}, Export: 1}
	for i, answers := range table.Sites[0].Nodes {
		dialled := map[string]bool{}
		r := New("self", 0, rand.New(rand.NewPCG(1, 2)), func(node string) bool { return node == answers && dialled[node] })
		for now := time.Duration(0); now < 3*time.Second; now += 25 * time.Millisecond {
			r.SetTable(now, table, func(node string) { dialled[node] = true })
		}
		if got := r.choose(3*time.Second, Question{Origin: Client, Budget: testBudget, Prospect: Prospect{Wait: pool.Never, Service: testService}}); got.Node != answers {
			t.Errorf("only %s answers, and the choice is %+v", answers, got)
		}
		if i < entrances && len(dialled) != entrances {
			t.Errorf("%s is an entrance, yet %v were dialled", answers, dialled)
		}
	}
}

func TestAnyNodeOfAFurtherSiteIsFoundIfItAloneAnswers(t *testing.T) {
	const step = 25 * time.Millisecond
	near := &Table{Sites: []Site{{Nodes: []string{"near"}, Weight: 1}}, Export: 1}
	for sites := 1; sites <= 7; sites++ {
		wide, all := *near, []string{"near"}
		for site := range sites {
			var nodes []string
			for node := range 5 {
				nodes = append(nodes, fmt.Sprint(site, "-", node))
			}
			wide.Further, all = append(wide.Further, Site{Nodes: nodes, Weight: Standby}), append(all, nodes...)
		}
		for _, answers := range all {
			dialled := map[string]bool{}
			r := New("self", 3, rand.New(rand.NewPCG(1, 2)), func(node string) bool { return node == answers && dialled[node] })
			now := time.Minute
			for until := now + 15*time.Second; now < until; now += step {
				table, before := near, len(dialled)
				if r.Lost(now) {
					table = &wide
				}
				if r.SetTable(now, table, func(node string) { dialled[node] = true }); len(dialled) > before+furtherAtOnce*entrances {
					t.Fatalf("%d nodes were dialled at once", len(dialled)-before)
				}
			}
			if got := r.choose(now, Question{Origin: Client, Budget: testBudget, Prospect: Prospect{Wait: pool.Never, Service: testService}}); got.Node != answers {
				t.Errorf("only %s answers, and the choice is %+v", answers, got)
			}
			if lost := r.Lost(now); lost != (answers != "near") {
				t.Errorf("only %s answers, and lost is %t", answers, lost)
			}
		}
	}
}

func TestOnlySiteThatAnswersIsKeptWhenItCeasesToBeNear(t *testing.T) {
	sites := func(names ...string) (sites []Site) {
		for _, name := range names {
			sites = append(sites, Site{Nodes: []string{name}, Weight: Standby})
		}
		return sites
	}
	r := New("self", 0, rand.New(rand.NewPCG(1, 2)), func(node string) bool { return node == "a" })
	for now := time.Duration(0); now < 4*time.Second; now += 500 * time.Millisecond {
		table := &Table{Sites: sites("a", "b", "c"), Further: sites("d"), Export: 1}
		if now >= 3*time.Second {
			table.Sites, table.Further = sites("b", "c", "d"), sites("a")
		}
		if !r.Lost(now) {
			table.Further = nil
		}
		r.SetTable(now, table, func(string) {})
		if got := r.choose(now, Question{Origin: Client, Budget: testBudget, Prospect: Prospect{Wait: pool.Never, Service: testService}}); got.Node != "a" {
			t.Fatalf("at %v the choice is %+v", now, got)
		}
	}
}

func TestRunningPeerIsPreferredToASlowStartThatSeemsNear(t *testing.T) {
	for doubt, want := range map[time.Duration]Verdict{0: Queue, time.Second: Forward} {
		r := onePeer()
		r.sent(peer)
		r.replied(0, peer, 80*time.Millisecond)
		q := Question{Origin: Client, Budget: testBudget, Prospect: Prospect{Wait: 40 * time.Millisecond, Service: testService, Doubt: doubt}}
		if got := r.choose(0, q).Verdict; got != want {
			t.Errorf("with a doubt of %v the verdict is %v, want %v", doubt, got, want)
		}
	}
}

func TestPeerThatHasYetToAnswerIsSentFewRequests(t *testing.T) {
	q := Question{Origin: Client, Budget: time.Second, Prospect: Prospect{Wait: 100 * time.Millisecond, Service: testService}}
	r, sent := onePeer(), 0
	for now := time.Minute; now < time.Minute+200*time.Millisecond; now += 5 * time.Millisecond {
		if r.choose(now, q).Verdict == Forward {
			r.sent(peer)
			sent++
		}
	}
	if sent == 0 || sent > 6 {
		t.Errorf("it was sent %d of 40", sent)
	}
}

func TestNodeWhoseLanesAreSpokenForWaitsOnlyForAnInstanceThatIsNear(t *testing.T) {
	for next, want := range map[time.Duration]Verdict{0: Refuse, 30 * time.Millisecond: Park, time.Minute: Refuse} {
		r := onePeer()
		r.SetTable(0, &Table{Peers: []Peer{{Node: "peer", Weight: 1}}, SlowRequests: true, NextInstance: next}, func(string) {})
		r.sent(peer)
		r.replied(0, peer, time.Second)
		if got := r.choose(0, Question{Origin: Client, Budget: testBudget, Prospect: Prospect{Wait: pool.Never, Service: testService}}).Verdict; got != want {
			t.Errorf("with an instance due in %v the verdict is %v, want %v", next, got, want)
		}
	}
}
