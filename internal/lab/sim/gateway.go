package sim

import (
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
)

// These, and the behaviour in this file, mirror package gateway.
const (
	quietSpell = 500 * time.Millisecond
	neverFree  = pool.Never
)

// A result is how a request ended on one node. Those from instanceFailed on
// mean that the function may have run.
type result uint8

const (
	answered  result = iota
	noRoute          // refused at once
	queuedOut        // refused after waiting here
	bounced          // refused by the nodes that it was offered to
	instanceFailed
	nodeLost
	timedOut
	callFailed // the function answered with an error, since one that it called did not answer
	entryLost  // the client's own connection broke, or could not be made
	late       // answered, as only the client can tell
	results
)

var resultNames = [results]string{
	"good", "no_route", "queued_out", "bounced", "instance_failed", "node_lost", "timed_out", "call_failed", "entry_lost", "late",
}

func (r result) refusal() bool { return r > answered && r < instanceFailed }

// A visit is one request on one node, from its arrival there to its answer.
type visit struct {
	buyer  *buyer
	here   *deployment
	origin route.Origin
	worst  result
	tries  int8
	ended  bool
	due    time.Duration // for the answer to leave; the budget, until it arrives

	queuedAt, startBy time.Duration // while it is queued
	rerouted          bool

	// While it is forwarded.
	call   *conn
	callee *visit
	place  int // in call.calls

	// If it was forwarded: where from, and the wait to quote with the reply.
	from   *conn
	caller *visit
	quote  time.Duration
}

// A visitSet holds visits in no particular order, and removes one at once.
type visitSet []*visit

func (s *visitSet) add(v *visit) { v.place, *s = len(*s), append(*s, v) }

func (s *visitSet) remove(v *visit) {
	last := (*s)[len(*s)-1]
	(*s)[v.place], last.place = last, v.place
	*s = (*s)[:len(*s)-1]
}

// count notes a request from a client or from another site.
func (d *deployment) count(counter *uint64) {
	*counter++
	quiet := d.now-d.lastRequest > quietSpell
	if d.lastRequest = d.now; quiet {
		d.changedFunctions = append(d.changedFunctions, d.fn)
		d.wake()
	}
}

func (d *deployment) setRoutes(table *route.Table) (newlyLost bool) {
	wasLost := d.router.Lost(d.now)
	d.router.SetTable(d.now, table, d.connect)
	newlyLost = !wasLost && d.router.Lost(d.now)
	if d.state().Parked() && d.choose(route.Client, d.now+d.Scenario.Deadline, false).Verdict == route.Forward {
		d.recheck()
	} else if len(d.queue) > 0 {
		d.reroute(d.router.Free())
	}
	return newlyLost
}

func (d *deployment) choose(origin route.Origin, due time.Duration, rerouted bool) route.Choice {
	state := d.state()
	wait := d.sizer.Wait(state)
	if wait == 0 {
		return route.Choice{Verdict: route.Queue}
	}
	return d.router.Choose(d.now, route.Question{
		Origin: origin, Budget: due - d.now, Wait: wait, Service: d.sizer.Pace(),
		Standing: d.sizer.Standing(state), Grows: d.sizer.Grows(state), Doubt: d.sizer.Doubt(state),
		Stranded: d.sizer.Stranded(state) || rerouted && d.sizer.Standing(state),
	})
}

// serve makes one attempt to find the request an instance.
func (v *visit) serve() {
	d := v.here
	rerouted := v.rerouted
	v.rerouted = false
	switch choice := d.choose(v.origin, v.due, rerouted); {
	case choice.Verdict == route.Refuse && !(rerouted && v.origin == route.Client):
		v.end(v.worst)
	case choice.Verdict == route.Forward:
		v.forward(choice)
	default:
		v.startBy = d.now + route.StartBy(v.due-d.now, d.sizer.Pace())
		d.enqueue(v)
	}
}

// attempted takes an attempt's result, and tries again if that is safe.
func (v *visit) attempted(r result) {
	if v.tries++; !r.refusal() {
		v.end(r)
	} else if v.worst = bounced; v.tries >= route.MaxForwards || v.here.now > v.due {
		v.end(bounced)
	} else {
		v.serve()
	}
}

func (v *visit) forward(to route.Choice) {
	d := v.here
	c := d.peers[to.Node].conn
	v.callee = d.spareVisits.take()
	*v.callee = visit{buyer: v.buyer, origin: route.SameSite, worst: noRoute, due: v.due - d.now - to.RoundTrip, from: c.other, caller: v}
	d.fn.step(d.site).forwarded++
	if to.Remote {
		v.callee.origin = route.OtherSite
		d.fn.step(d.site).exported++
	}
	v.call = c
	c.calls.add(v)
	d.router.Sent(to.Node)
	v.buyer.overhead += d.Costs.ForwardCPU + d.compute(d.machine, d.Costs.ForwardCPU, messageWakes)
	c.send(d.Costs.RequestBytes+d.fn.RequestKB*1024, v.callee)
}

// run is the arrival of a forwarded visit, and later that of its reply.
func (v *visit) run() {
	if v.ended {
		if v.from.other.hear() && v.caller.callee == v {
			v.caller.replied(v.worst, v.quote)
			v.here.spareVisits = append(v.here.spareVisits, v)
		}
		return
	}
	if !v.from.hear() {
		return
	}
	n := v.from.node
	v.here, v.due = n.deployments[v.buyer.Function], n.now+v.due
	if v.origin == route.OtherSite {
		v.here.count(&v.here.fromOtherSites)
	}
	v.buyer.overhead += n.Costs.ForwardCPU + n.compute(n.machine, n.Costs.ForwardCPU, messageWakes)
	v.serve()
}

func (v *visit) replied(r result, quote time.Duration) {
	v.call.calls.remove(v)
	v.here.router.Replied(v.here.now, v.call.other.node.name, quote)
	if r.refusal() && !route.OutOfTime(v.due-v.here.now, v.here.Scenario.Deadline, quote) {
		v.here.router.Refused(v.here.now, v.call.other.node.name)
		if route.Misrouted(v.origin, quote) || v.origin == route.Client && v.here.router.HasSpare() {
			v.tries--
		}
	}
	v.call, v.callee = nil, nil
	v.attempted(r)
}

func (v *visit) end(r result) {
	d := v.here
	if v.ended {
		d.broke(&d.seen.Promises.OneResponse, "%s answered a request twice", d.name)
		return
	}
	v.ended, v.worst = true, r
	if caller := v.buyer.caller; v.origin == route.Client && caller != nil {
		caller.callEnded(v.buyer, r)
	} else if v.origin == route.Client {
		d.clients.remove(v.buyer)
		d.attemptEnded(v.buyer, r)
	} else if v.quote = d.wait(); !v.from.closed {
		bytes := d.Costs.ReplyBytes
		if r != answered {
			bytes = refusalBytes
		}
		v.from.send(bytes, v)
	}
}

const refusalBytes = 64
