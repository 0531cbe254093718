package sim

import (
	"maps"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/chain"
)

// callNext makes the request's next call to another function, and reports whether it had one left.
// The call enters at the caller's node on the caller's terms, and the caller holds its lane until it ends.
func (l *lane) callNext() bool {
	n, callees := l.pool.node, l.pool.fn.callees
	if l.job == nil || l.outcome != answered || l.calls == len(callees) {
		if l.job != nil {
			l.pool.called.Answered++
			l.learnRests()
		}
		return false
	}
	d := n.deployments[callees[l.calls]]
	l.calls++
	if l.pool.called.Made == nil {
		l.pool.called.Made = map[string]uint64{}
	}
	l.pool.called.Made[d.fn.Name]++
	call := n.site.spareCalls.take()
	*call = buyer{Arrival: scenario.Arrival{Function: d.fn.index, Site: n.site.index, Due: n.now - n.zero}, caller: l, sentAt: n.now}
	call.overhead = n.Costs.GatewayCPU + n.compute(n.machine, n.Costs.GatewayCPU, messageWakes) + l.outboundTime()
	terms := l.job.buyer.terms
	terms.Left -= n.now - l.job.buyer.sentAt
	call.client, call.terms = l.job.buyer.client, chain.Inherit(terms)
	d.fn.step(n.site).offered++
	if budget, verdict := call.terms.Admit(n.Scenario.Deadline); verdict == chain.Admitted {
		call.terms.Sooner = l.pool.rest(l.calls-1).Sooner(budget, l.job.due-l.job.attempts.Sooner-n.now)
		d.enter(call, budget)
	} else {
		l.callEnded(call, noRoute)
	}
	return true
}

// callEnded lets the caller go on. A call that was not answered fails the caller's request.
func (l *lane) callEnded(call *buyer, r result) {
	n := l.pool.node
	f := n.functions[call.Function]
	f.stepAt(call.Due, call.Site).results[r]++
	if r.refusal() && call.runs > 0 {
		n.broke(&n.seen.Promises.OneResponse, "a call was refused although it had run")
	}
	took := n.now - call.sentAt
	n.outside(func() { f.countAttempt(took, r) })
	if r != answered {
		l.outcome = callFailed
	} else if l.job != nil && !l.killed { // or the visit has ended, and may be another request's by now
		l.job.callsEnded = append(l.job.callsEnded, n.now)
	}
	if call.adrift {
		n.inSite(n.now, l)
		return
	}
	n.inSite(n.now+call.overhead, l)
	n.site.spareCalls = append(n.site.spareCalls, call)
}

// rest is that of the function's nth call.
func (d *deployment) rest(nth int) *chain.Rest {
	if d.rests == nil {
		d.rests = make([]chain.Rest, len(d.fn.callees))
	}
	return &d.rests[nth]
}

func (l *lane) learnRests() {
	if l.outcome != answered {
		return
	}
	for nth, ended := range l.job.callsEnded {
		l.pool.rest(nth).Add(l.pool.now - ended)
	}
}

func (d *deployment) callCounts() plan.CallCounts {
	return plan.CallCounts{Answered: d.called.Answered, Made: maps.Clone(d.called.Made)}
}
