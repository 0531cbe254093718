package rehearsal

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/google/uuid"

	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/purchase"
	"github.com/forktree/forktree/internal/telemetry/score"
)

const (
	// MaxBuyers bounds those who queue in one rehearsal. A generator keeps about half a kilobyte for each.
	MaxBuyers = 2_000_000
	// mostTurns is how many buyers' order is judged, so that a tally stays small.
	mostTurns = 10_000
	// lookEvery is how late a buyer may come back.
	lookEvery = 2 * time.Millisecond
	forGood   = time.Duration(math.MaxInt64)
)

// A visit is a buyer who queues, between two requests.
type visit struct {
	*purchase.Buyer
	id  string // what idPlaceholder stands for in all its steps
	why string // it was lost
}

func (p Plan) buyers() float64 {
	return (p.From+p.To)/2*p.Ramp.Seconds() + p.To*(p.For-p.Ramp).Seconds()
}

func (g *Generator) arrive(due time.Duration) *visit {
	g.mu.Lock()
	defer g.mu.Unlock()
	return &visit{Buyer: g.tally.Purchases.Arrive(due), id: uuid.NewString()}
}

// bringBack waits until a moment, or with forGood until nobody is left, and meanwhile steps the buyers who are due. It reports whether ctx has lasted.
func (g *Generator) bringBack(ctx context.Context, until time.Duration, open chan struct{}, step func(*visit, time.Duration)) bool {
	if g.job.Plan.Purchase.Steps == 0 {
		return until == forGood || poll.Sleep(ctx, time.Until(g.job.Start.Add(until)))
	}
	for ctx.Err() == nil {
		now, quiet := time.Since(g.job.Start), len(open) == 0
		g.mu.Lock()
		at, v, due := g.later.Pop(min(now, until))
		_, expected := g.later.Soonest()
		g.mu.Unlock()
		switch {
		case due:
			step(v, at)
		case now >= until, until == forGood && quiet && !expected:
			return true
		default:
			poll.Sleep(ctx, min(until-now, lookEvery))
		}
	}
	return false
}

// step sends a buyer's next request, and has the buyer come back or leave.
func (g *Generator) step(run context.Context, client *client, v *visit, due time.Duration) {
	plan, dueAt := g.job.Plan, g.job.Start.Add(due)
	ctx, cancel := context.WithDeadline(run, dueAt.Add(plan.Patience()))
	defer cancel()
	lag := time.Since(dueAt)
	r := client.exchange(ctx, plan.Requests[v.Step], v)
	if run.Err() == nil {
		g.stepped(v, due, lag, r)
	}
}

func (g *Generator) stepped(v *visit, due, lag time.Duration, r result) {
	plan, now, before := g.job.Plan, time.Since(g.job.Start), v.Outcome
	r.reply.Outcome, r.reply.Took = r.outcome, now-due
	g.mu.Lock()
	defer g.mu.Unlock()
	next, more := v.Take(now, r.reply, plan.Purchase, g.tally.Purchases)
	if g.tally.countSending(lag, r); v.Outcome != before {
		v.why = r.why
	}
	if more && next <= v.Came+plan.MaxWait {
		g.later.Add(next, v)
		return
	}
	g.tally.Purchases.Leave(now, v.Buyer, plan.Purchase)
	if v.why == "" {
		v.why = "not done within --max-wait"
	}
	g.tally.countEnd(plan, v.Came, v.Slowest, result{outcome: v.Outcome, why: v.why})
}

func describePurchases(p *purchase.Result) string {
	return fmt.Sprintf("  Buyers: %s waited, %s got in, %s bought. Refused once in: %s. Served by more than one instance: %s.\n"+
		"  The wait: median %.0f s, p99 %.0f s. At most %s waited at once, and %s were admitted in order.\n",
		plot.Grouped(p.Waited), plot.Grouped(p.Admitted), plot.Grouped(p.Bought), plot.Grouped(p.RefusedOnceIn), plot.Grouped(p.Moved),
		p.WaitP50S, p.WaitP99S, plot.Grouped(p.MostWaiting), plot.Percent(p.InOrderPct))
}

func tooManyOpen(most int) result {
	return result{outcome: score.Failed, why: fmt.Sprintf("not sent: the generator had %d requests open", most), unsent: true}
}
