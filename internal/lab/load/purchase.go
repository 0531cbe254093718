package load

import (
	"strconv"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/purchase"
)

// visitorHeader tells buyers apart who make purchases. They share their connections, as they would behind a CDN.
const visitorHeader = "Visitor"

// VisitorFlags are for the nodes of a scenario with purchases.
func VisitorFlags() []string { return []string{"--client-header=" + visitorHeader} }

// A visit is a buyer's purchase, and what is kept of the request that spoiled it.
type visit struct {
	*purchase.Buyer
	loss report.Loss
}

func (g *generator) beginVisit(b *buyer) {
	if t := g.summary.Tally.Functions[b.Function].Purchases; t != nil {
		b.visit = &visit{Buyer: t.Arrive(b.Due)}
	}
}

// appendVisit adds to a request's head. Generators' buyers differ by their shares.
func (g *generator) appendVisit(out []byte, b *buyer) []byte {
	if b.visit == nil {
		return out
	}
	out = strconv.AppendUint(append(append(out, "\r\n"+visitorHeader+": "...), g.visitors...), b.number, 10)
	if cookie := b.visit.Cookie(); cookie != "" {
		out = append(append(out, "\r\nCookie: "...), cookie...)
	}
	return out
}

// goOn is score for a request of a purchase, with its response if it has one. A buyer is good if every step was.
func (g *generator) goOn(b *buyer, r *Record, resp *response) {
	v, habit, tally := b.visit, g.functions[b.Function].Traffic.Purchase, g.summary.Tally
	reply := purchase.Reply{Outcome: r.Outcome(), Took: r.Done - r.Due, Instance: r.Instance}
	if resp != nil {
		reply.Waiting, reply.RetryAfter = resp.waiting, string(resp.retryAfter)
		for _, line := range resp.setCookie {
			reply.SetCookie = append(reply.SetCookie, string(line))
		}
	}
	cause, before := "answered late", v.Outcome
	if reply.Outcome != report.Good {
		cause = g.countError(r)
	}
	next, more := v.Take(r.Done, reply, habit, tally.Functions[b.Function].Purchases)
	if v.Outcome != before || v.loss.Cause == "" && reply.Outcome == report.Good && reply.Took > tally.Deadline {
		v.loss = report.Loss{Node: r.Node, Cause: cause}
		if open := (scenario.Window{From: r.Sent, To: r.Done}); g.mayHaveMetOutage(open, r.Transport) {
			v.loss.Open = open
		}
	}
	if more && g.zero+next < g.end {
		b.attempt, b.due, b.moved = b.attempt+1, g.zero+next, false
		g.later.Add(b.due, b)
		return
	}
	tally.Functions[b.Function].Purchases.Leave(r.Done, v.Buyer, habit)
	tally.Add(b.Function, b.Site, b.Due, v.Slowest, v.Outcome)
	if g.progress.Waiting--; v.Outcome == report.Good && v.Slowest <= tally.Deadline {
		g.progress.Good++
		return
	}
	g.progress.Lost++
	if v.loss.Cause == "" {
		v.loss = report.Loss{Node: r.Node, Cause: "the run ended before the purchase"}
	}
	v.loss.Function, v.loss.SentLate = b.Function, b.behind
	tally.AddLoss(b.Due, v.loss)
}
