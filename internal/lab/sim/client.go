package sim

import (
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/route"
)

// A buyer is one arrival, from when it is due until it is scored, or one call between functions.
type buyer struct {
	scenario.Arrival
	visit    visit // at the node where the present attempt entered
	caller   *lane // nil unless it is a call
	client   fair.Client
	terms    chain.Terms
	adrift   bool // a node that was given up on may still be working on it
	sentAt   time.Duration
	overhead time.Duration // CPU time on its way, and waits for a core
	place    int           // in its node's clients
	attempts int
	runs     int
	version  int // of the data that answered it
}

// A buyerSet holds buyers in no particular order, and removes one at once.
type buyerSet []*buyer

func (s *buyerSet) add(b *buyer) { b.place, *s = len(*s), append(*s, b) }

func (s *buyerSet) remove(b *buyer) {
	last := (*s)[len(*s)-1]
	(*s)[b.place], last.place = last, b.place
	*s = (*s)[:len(*s)-1]
}

// offerLoad plays the scenario's traffic, or as much as comes before stop says so.
func (w *world) offerLoad(stop func() bool) {
	arrivals := w.Scenario.Arrivals(scenario.Share{}, nil)
	for count := 0; count%4096 != 0 || !stop(); count++ {
		arrival, ok := arrivals.Next()
		if !ok {
			w.advance(w.zero + w.Scenario.Duration())
			return
		}
		if w.advance(w.zero + arrival.Due); w.steer != nil {
			w.steer(&arrival)
		}
		w.unscored++
		w.functions[arrival.Function].stepAt(arrival.Due, arrival.Site).offered++
		b := w.spareBuyers.take()
		*b = buyer{Arrival: arrival, terms: chain.Terms{Priority: w.functions[arrival.Function].Priority, Left: functionTimeout}}
		if w.clientOf != nil {
			b.client = w.clientOf(arrival)
		}
		w.sendAttempt(b)
	}
}

func (w *world) sendAttempt(b *buyer) {
	b.attempts++
	b.sentAt = max(w.now, w.zero+b.Due)
	n := w.entry(b)
	if n == nil {
		w.attemptEnded(b, entryLost, b.sentAt)
		return
	}
	n.clients.add(b)
	if n.paused || w.sideBySide {
		n.inSite(b.sentAt, taskFunc(func() { n.admit(b) }))
	} else {
		n.admit(b)
	}
}

// entry is the buyer's own node if that is healthy and its weight allows. Otherwise it is the next in
// turn, and in another site only if no node of its own is healthy.
func (w *world) entry(b *buyer) *node {
	if n := w.machines[b.Node].node; w.healthy(n) {
		return w.byWeight(n)
	}
	home := w.sites[b.Site]
	for _, orSilent := range [...]bool{false, true} {
		for i, ring := range [...][]*machine{home.machines, w.machines} {
			for range ring {
				home.nextEntry[i]++
				if n := ring[home.nextEntry[i]%len(ring)].node; w.healthy(n) {
					return w.byWeight(n)
				} else if orSilent && n != nil && n.open {
					return n
				}
			}
		}
	}
	return nil
}

func (w *world) healthy(n *node) bool {
	return n != nil && n.open && (!n.paused || w.now < n.pausedAt+scenario.MaxSilence)
}

func (n *node) admit(b *buyer) {
	d := n.deployments[b.Function]
	work := n.Costs.GatewayCPU
	if requests := d.fn.Traffic.Buyers.Requests; requests > 0 {
		work += n.Costs.HandshakeCPU / time.Duration(requests) // on average; a ramp has more new browsers
	}
	if n.Costs.SharedCores {
		work += n.Costs.GeneratorCPU
	}
	b.overhead = work + n.compute(n.machine, work, gatewayWakes)
	d.enter(b, n.Scenario.Deadline)
}

// enter takes a request from a client or from an instance.
func (d *deployment) enter(b *buyer, budget time.Duration) {
	b.visit = visit{buyer: b, here: d, worst: noRoute, due: d.now + budget}
	b.visit.attempts = route.Attempts{Origin: route.Client, Repeatable: d.fn.idempotent, Rank: b.terms.RankAt(d.fn.Priority), Sooner: b.terms.Sooner}
	d.count(&d.entered)
	b.visit.serve()
}

// attemptEnded has the buyer try again, or counts it.
func (w *world) attemptEnded(b *buyer, r result, now time.Duration) {
	f := w.functions[b.Function]
	f.countAttempt(now-b.sentAt, r)
	outcome := report.Failed
	if r == answered {
		outcome = report.Good
	} else if r.refusal() {
		outcome = report.Refused
		if b.runs > 0 {
			w.broke(&w.seen.Promises.OneResponse, "a request was refused although it had run")
		}
		if retry := f.Traffic.Retry; b.attempts <= retry.Max && w.now+retry.After < w.zero+w.Scenario.Duration() {
			w.after(retry.After, func() { w.sendAttempt(b) })
			return
		}
	}
	latency := now + b.overhead - w.zero - b.Due
	if r == answered && latency > w.Scenario.Deadline {
		r = late
	}
	f.stepAt(b.Due, b.Site).results[r]++
	if w.overseeEnd != nil {
		w.overseeEnd(b, r)
	}
	w.tally.Add(b.Function, b.Site, b.Due, latency, outcome)
	if outcome == report.Good {
		w.tally.AddVersion(b.Function, b.Site, b.Due, latency, b.version)
	}
	w.unscored--
	if outcome != report.Failed && !b.adrift { // after a failure some node may still be working on it
		w.spareBuyers = append(w.spareBuyers, b)
	}
}

// countAttempt gathers what Knative's decider is shown.
func (f *function) countAttempt(took time.Duration, r result) {
	f.requestTime += took
	if r.refusal() {
		f.refused++
	}
}

// spares are values that are done with. Using them again keeps requests in the
// processor's cache, which bounds the simulator's speed.
type spares[T any] []*T

func (s *spares[T]) take() *T {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	spare := (*s)[last]
	*s = (*s)[:last]
	return spare
}
