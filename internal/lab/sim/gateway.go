package sim

import (
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
)

// quietSpell is package gateway's.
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
	overShare        // refused because its client has had its share
	instanceFailed
	nodeLost
	timedOut
	callFailed // the function answered with an error, since one that it called did not answer
	entryLost  // the client's own connection broke, or could not be made
	late       // answered, as only the client can tell
	results
)

var resultNames = [results]string{
	"good", "no_route", "queued_out", "bounced", "over_share",
	"instance_failed", "node_lost", "timed_out", "call_failed", "entry_lost", "late",
}

func (r result) refusal() bool { return r > answered && r < instanceFailed }

// A visit is one request on one node, from its arrival there to its answer.
type visit struct {
	buyer    *buyer
	here     *deployment
	attempts route.Attempts
	worst    result
	ended    bool
	due      time.Duration // for the answer to leave; the budget, until it arrives

	// While it is in the pool.
	startBy    time.Duration
	request    *fair.Request
	callsEnded []time.Duration

	// While it is forwarded.
	call   *conn
	callee *visit
	place  int // in call.calls

	// If it was forwarded: where from, and the wait to quote with the reply.
	from        *conn
	caller      *visit
	quote       time.Duration
	sentAt, lag time.Duration // of the request, and then of its reply too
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
	d.core.Startable = table.Startable
	if d.core.Parked() && d.wouldForward() {
		d.core.Recheck()
	} else if d.core.Waiting() > 0 {
		d.core.Reroute(d.router.Free())
	}
	return newlyLost
}

func (d *deployment) wouldForward() bool {
	wait, service := d.core.Outlook()
	return d.router.WouldForward(d.now, wait, service, d.core.Sizer.Doubt(d.core.State()), d.Scenario.Deadline)
}

// serve makes one attempt to find the request an instance.
func (v *visit) serve() {
	d := v.here
	if !v.attempts.Begin() {
		v.end(v.worst)
		return
	}
	here := d.core.Prospect(v.buyer.client, v.attempts.Rank, false)
	choice := route.AtOnce(here, v.due-d.now)
	if !here.Immediate() {
		choice = d.router.Place(d.now, &v.attempts, here, v.due-d.now)
	}
	switch {
	case choice.Verdict == route.Forward:
		v.forward(choice)
	case !here.Admitted:
		v.failed(overShare)
	case choice.Verdict == route.Refuse:
		v.end(v.worst)
	default:
		v.attempts.Stays()
		v.startBy = d.now + choice.StartBy
		d.enqueue(v)
	}
}

// failed takes the result of an attempt that brought no answer.
func (v *visit) failed(r result) {
	trouble := route.MayHaveRun
	if r == overShare {
		trouble = route.OverShare
	} else if r.refusal() {
		trouble = route.NotRun
	}
	isWorst, again := v.attempts.Failed(trouble)
	v.worst = max(v.worst, bounced)
	if isWorst {
		v.worst = r
	}
	switch {
	case !again:
		v.end(v.worst)
	case r == overShare:
		v.pause()
	default:
		v.tryAgain()
	}
}

// pause keeps a client waiting that has had its share, unless that is another function.
func (v *visit) pause() {
	d := v.here
	pause, _ := d.refusals.Reserve(d.now, v.buyer.client, fair.RefusalInterval, fair.LongestPause)
	waited := pause
	if v.buyer.caller != nil {
		waited = 0
	}
	d.after(waited, func() {
		if d.router.Paused(&v.attempts, pause, v.due-d.now) {
			v.tryAgain()
		} else {
			v.end(v.worst)
		}
	})
}

func (v *visit) tryAgain() {
	if v.here.now > v.due {
		v.end(v.worst)
	} else {
		v.serve()
	}
}

// refuse ends the request so, unless worse has happened to it before.
func (v *visit) refuse(r result) {
	if v.worst >= overShare {
		r = v.worst
	}
	v.end(r)
}

func (v *visit) forward(to route.Choice) {
	d := v.here
	c := d.peers[to.Node].conn
	v.callee = d.site.spareVisits.take()
	*v.callee = visit{buyer: v.buyer, worst: noRoute, due: v.due - d.now - to.RoundTrip, from: c.other, caller: v, sentAt: d.now}
	v.callee.attempts = route.Attempts{Origin: route.SameSite, Repeatable: v.attempts.Repeatable, Rank: v.attempts.Rank, Sooner: v.attempts.Sooner}
	d.fn.step(d.site).forwarded++
	if to.Remote {
		v.callee.attempts.Origin = route.OtherSite
		d.fn.step(d.site).exported++
	}
	v.call = c
	c.calls.add(v)
	v.buyer.overhead += d.Costs.ForwardCPU + d.compute(d.machine, d.Costs.ForwardCPU, messageWakes)
	c.send(d.Costs.RequestBytes+d.fn.RequestKB*1024, v.callee)
}

// run is the arrival of a forwarded visit, and later that of its reply.
func (v *visit) run() {
	if v.ended {
		if v.from.other.hear() && v.caller.callee == v {
			home, reusable := v.caller.here.site, !v.buyer.adrift
			v.caller.lag = v.lag + v.lastLag(v.caller.here.node, v.here.node)
			v.caller.replied(v.worst, v.quote)
			if reusable {
				home.spareVisits = append(home.spareVisits, v)
			}
		}
		return
	}
	if !v.from.hear() {
		return
	}
	n := v.from.node
	v.lag = v.lastLag(n, v.from.other.node)
	expired := route.Expired(v.due, v.lag)
	v.here, v.due = n.deployments[v.buyer.Function], n.now+v.due-v.lag
	if v.attempts.Origin == route.OtherSite {
		v.here.count(&v.here.fromOtherSites)
	}
	v.buyer.overhead += n.Costs.ForwardCPU + n.compute(n.machine, n.Costs.ForwardCPU, messageWakes)
	if expired {
		v.end(noRoute)
		return
	}
	v.serve()
}

// lastLag is how much longer than at best the last message has taken to arrive at a node.
func (v *visit) lastLag(at, from *node) time.Duration {
	if lag := at.now - v.sentAt - at.roundTrip(from.machine)/2; lag >= noticedLag {
		return lag
	}
	return 0
}

func (v *visit) replied(r result, quote time.Duration) {
	v.call.calls.remove(v)
	d := v.here
	reply := route.Reply{Node: v.call.other.node.name, Wait: quote, Lag: v.lag, Overloaded: r.refusal() && r != overShare}
	d.router.Returned(d.now, &v.attempts, reply, v.due-d.now, d.Scenario.Deadline)
	v.call, v.callee, v.lag = nil, nil, 0
	if r == answered || r == callFailed {
		v.end(r)
		return
	}
	if r == nodeLost {
		v.buyer.adrift = true
	}
	v.failed(r)
}

func (v *visit) end(r result) {
	d := v.here
	if v.ended {
		d.broke(&d.seen.Promises.OneResponse, "%s answered a request twice", d.name)
		return
	}
	v.ended, v.worst = true, r
	if caller := v.buyer.caller; v.attempts.Origin == route.Client && caller != nil {
		caller.callEnded(v.buyer, r)
	} else if v.attempts.Origin == route.Client {
		d.clients.remove(v.buyer)
		b, now := v.buyer, d.now
		d.outside(func() { d.attemptEnded(b, r, now) })
	} else if !v.from.closed {
		v.quote, v.sentAt = d.core.QuoteFor(v.attempts.Rank), d.now
		bytes := d.Costs.ReplyBytes
		if r != answered {
			bytes = refusalBytes
		}
		v.from.send(bytes, v)
	}
}

const refusalBytes = 64
