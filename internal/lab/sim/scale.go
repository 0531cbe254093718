package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan"
)

const (
	scaleLimit = 28 * time.Second // mirrors package node
	forGood    = 24 * time.Hour
)

// A scaleRequest is an explicit request for a total, and its client.
type scaleRequest struct {
	fn               *function
	instances        int
	nodes            []string
	began, holdUntil time.Duration
	recorded, ended  bool
	done             func(ready int, failure string)
}

func (r *scaleRequest) hold(now time.Duration) plan.Hold {
	return plan.Hold{Function: r.fn.Name, Order: int64(r.began) + 1, Instances: r.instances, Nodes: r.nodes, Remaining: r.holdUntil - now}
}

func (r *scaleRequest) end(ready int, failure string) {
	if !r.ended && r.done != nil {
		r.done(ready, failure)
	}
	r.ended = true
}

// A watch is a request that a node will see to its end.
type watch struct {
	plan.Watch
	request *scaleRequest
}

func (w *world) firstRunning() *node {
	for _, m := range w.machines {
		if m.running() && m.node.open {
			return m.node
		}
	}
	return nil
}

// scale asks as the client does: one node, and another if that one stops.
func (w *world) scale(r *scaleRequest, hold time.Duration) {
	const failOver, grace = 100 * time.Millisecond, time.Second
	r.began, r.holdUntil = w.now, w.now+hold
	var asked *node
	ask := func() bool {
		switch {
		case r.ended || asked != nil && !asked.dead && !asked.paused && w.now < r.began+scaleLimit+grace:
		case w.now >= r.began+scaleLimit+grace:
			r.end(0, "no node gave a result in time")
		default:
			if asked = w.firstRunning(); asked != nil {
				asked.takeRequest(r)
			}
		}
		return !r.ended
	}
	if ask() {
		w.every(failOver, nil, ask)
	}
}

func (n *node) takeRequest(r *scaleRequest) {
	hold := r.hold(n.now)
	n.agent.Hold(n.age(), hold)
	n.watches = append(n.watches, &watch{plan.Watch{Hold: hold, Quota: r.fn.Quota, Deadline: r.began + scaleLimit - n.born}, r})
	n.transact(func() {
		if !r.recorded {
			r.recorded, n.ledger.requests = true, append(n.ledger.requests, r)
			n.notifyAll()
		}
	}, func() {})
	n.turn()
}

func (n *node) checkWatches() {
	n.watches = slices.DeleteFunc(n.watches, func(w *watch) bool {
		end, ended := w.Check(n.age(), n.deployments[w.request.fn.index].rules.Outlook())
		if ended {
			n.outside(func() { w.request.end(end.Ready, end.Failure) })
		} else {
			n.agent.Renew(n.age(), w.Hold)
		}
		return ended
	})
}

// scaleEvent makes one of the scenario's requests, and judges its result.
func (w *world) scaleEvent(e scenario.Event) {
	f, began := w.functions[w.Scenario.FunctionIndex(e.Function)], w.now
	w.unfinished++
	w.scale(&scaleRequest{fn: f, instances: e.Instances, done: func(ready int, failure string) {
		w.unfinished--
		result := report.ScaleOut{Function: f.Name, Wanted: e.Instances, Ready: ready, Outcome: "ready", TookS: report.Seconds(w.now - began), Reason: failure}
		if failure != "" {
			result.Outcome = "failed"
		} else if w.judgeReady(f, began, ready); ready < e.Instances {
			w.broke(&w.seen.Promises.ScaleOutEnds, "the request for %d instances of %s was called ready with %d", e.Instances, f.Name, ready)
		}
		w.seen.ScaleOuts = append(w.seen.ScaleOuts, result)
	}}, scenario.ScaleHold)
}

// handOver gives the function's starting instances up to the policy.
func (w *world) handOver(f *function) error {
	if w.Policy.Knative {
		return w.followKnative(f)
	}
	if !w.Policy.Prestarted && !w.Scenario.ScaledAtStart(f.Name) {
		w.after(scenario.ReleaseAt, func() { w.scale(&scaleRequest{fn: f}, scenario.ScaleHold) })
	}
	return nil
}

// followKnative shows Knative's decider the whole fleet's load once a second,
// and holds the function at the total that it wants.
func (w *world) followKnative(f *function) error {
	decider, err := policy.StartDecider(w.Decider)
	if err != nil {
		return err
	}
	w.deciders = append(w.deciders, decider)
	held := -1
	w.every(time.Second, nil, func() bool {
		now := w.now - w.zero
		if now >= w.Scenario.Duration() {
			return false
		}
		sample := policy.Sample{Second: int(now / time.Second), Concurrency: policy.Concurrency(f.requestTime.Seconds(), f.refused, w.Scenario.Deadline, time.Second)}
		f.requestTime, f.refused = 0, 0
		for n := range w.nodes {
			sample.Ready += n.deployments[f.index].core.Ready()
		}
		wanted, decided, err := decider.Observe(sample)
		if err != nil {
			w.seen.InvalidBecause = append(w.seen.InvalidBecause, err.Error())
			return false
		}
		// The newest request replaces earlier holds, so the scenario's own goes in too.
		scenarioHold := w.Scenario.HeldAt(f.Name, now)
		if wanted = min(max(wanted, scenarioHold), f.Quota); decided && wanted != held {
			held = wanted
			w.scale(&scaleRequest{fn: f, instances: wanted}, forGood)
		}
		if scenarioHold > 0 {
			held = -1
		}
		return true
	})
	return nil
}
