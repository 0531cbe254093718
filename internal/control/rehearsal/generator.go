package rehearsal

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/plan/arrivals"
	"github.com/forktree/forktree/internal/telemetry/purchase"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A Job is one generator's work.
type Job struct {
	Plan     Plan // valid, and with at least one request
	Gateways []Gateway
	Pass     string // has the gateways mark the requests
	// It sends part number Part, from 0, of Parts equal parts of the load.
	Part, Parts int
	Start       time.Time
	MaxOpen     int // a request that finds so many open is not sent
}

// A Generator sends a job's requests in an open loop: each leaves when it is due, whatever
// became of the others, and its time counts from then.
type Generator struct {
	job  Job
	done chan struct{}

	mu    sync.Mutex
	tally *Tally
	later purchase.Later[*visit]
}

// Generate starts a generator. When ctx ends it stops at once, and does not count open requests that still had time.
func Generate(ctx context.Context, job Job) *Generator {
	g := &Generator{job: job, done: make(chan struct{}), tally: NewTally(job.Plan)}
	go g.run(ctx)
	return g
}

// Done is closed once the last request has ended.
func (g *Generator) Done() <-chan struct{} { return g.done }

// Tally returns a copy of the counts so far.
func (g *Generator) Tally() *Tally {
	t := NewTally(g.job.Plan)
	g.mu.Lock()
	defer g.mu.Unlock()
	t.merge(g.tally)
	t.Done = g.tally.Done
	return t
}

func (g *Generator) run(ctx context.Context) {
	job, client := g.job, newClient(g.job)
	times, random := arrivals.Along(job.Plan.curve()), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	open := make(chan struct{}, job.MaxOpen)
	var requests sync.WaitGroup
	start := func(send func()) bool {
		select {
		case open <- struct{}{}:
			requests.Go(func() {
				send()
				<-open
			})
			return true
		default:
			return false
		}
	}
	step := func(v *visit, due time.Duration) {
		if !start(func() { g.step(ctx, client, v, due) }) {
			g.stepped(v, due, 0, tooManyOpen(job.MaxOpen))
		}
	}
	for number := job.Part; ; number += job.Parts {
		due, more := times.Next(random, 1/float64(job.Parts))
		if !more {
			g.bringBack(ctx, forGood, open, step)
			break
		}
		if !g.bringBack(ctx, due, open, step) {
			break
		}
		if job.Plan.Purchase.Steps > 0 {
			step(g.arrive(due), due)
		} else if !start(func() { g.send(ctx, client, number, due) }) {
			g.count(due, 0, 0, tooManyOpen(job.MaxOpen))
		}
	}
	requests.Wait()
	client.close()
	g.mu.Lock()
	g.tally.Done = true
	g.mu.Unlock()
	close(g.done)
}

func (g *Generator) send(run context.Context, client *client, number int, due time.Duration) {
	plan, dueAt := g.job.Plan, g.job.Start.Add(due)
	ctx, cancel := context.WithDeadline(run, dueAt.Add(plan.Patience()))
	defer cancel()
	lag := time.Since(dueAt)
	r := client.exchange(ctx, plan.Requests[number%len(plan.Requests)], nil)
	latency := time.Since(dueAt)
	if r.outcome != score.Unanswered || latency > plan.Deadline {
		g.count(due, lag, latency, r)
	}
}

func (g *Generator) count(due, lag, latency time.Duration, r result) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tally.add(g.job.Plan, due, lag, latency, r)
}
