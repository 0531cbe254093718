// Package bench runs a scenario on real processes on one machine: it starts a
// cluster on modelled links, deploys the scenario's functions by the ordinary
// path, offers the load from a process of its own, carries out the events, and
// has package check judge the promises. Nodes never see the scenario.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/backoffice"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/power"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Options describe one run.
type Options struct {
	Scenario *scenario.Scenario
	Policy   policy.Policy
	Standby  policy.Standby
	// Extras are given to every function. They need WebAssembly.
	Extras backoffice.Extras
	// Checkout is the root of forktree's source; see FindCheckout.
	Checkout string
	// Out receives report.json, report.html, time.md, events.jsonl and logs/.
	Out string
	// Progress is told what is happening, for people to read.
	Progress io.Writer
	// Profile, unless it is empty, is when nodes write CPU profiles to Out.
	Profile scenario.Window
	// Bug is planted in every node, to test the checker.
	Bug labnode.Bug
	// Binary has the commands `lab node` and `lab load`. The default is the
	// running program.
	Binary string

	spoil func(*run) // a test's chance to plant bugs before the first deploy
}

// A run is the state that the steps of Run share.
type run struct {
	Options
	console *console
	scratch string
	undo    []func() // in the order of set-up

	examples Examples
	decider  string // the program, if the policy needs it

	office   *backoffice.Office
	cluster  *local.Cluster
	links    *linkmodel.Model
	switches map[string]*labnode.Switches
	rations  map[string]*host.Ration // by node, if the scenario starves any
	power    *power.Switch           // nil without fencing
	lives    map[string]*lifecycle   // by node
	watcher  *watcher
	judge    *judge
	cpu      host.CPUMeter
	bare     map[string]int64 // the bytes that each node held before the first deploy

	generators []generator
	deployer   *Deployer
	publishers [][]string         // of each function's first deploy
	intakes    map[string]*Intake // by node; only fireEvents adds to them during the run

	zero       time.Time      // the scenario's second 0
	tasks      sync.WaitGroup // everything that goes on beside the load
	unfinished atomic.Int32   // the tasks that settling waits for

	mu     sync.Mutex // guards the rest
	faults faults
	seen   report.Observations
}

// Run returns the report that it has written to o.Out. An error means that
// there is none; the report's Err says whether the run was sound. However Run
// ends, it leaves no process and no file outside o.Out.
func Run(ctx context.Context, o Options) (*report.Report, error) {
	if o.Binary == "" {
		var err error
		if o.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	r := &run{Options: o, console: newConsole(o.Progress), intakes: map[string]*Intake{}}
	r.seen = report.Observations{Policy: o.Policy.Name, Standby: o.Standby.String(), Testbed: report.OneMachine, Hardware: host.ThisMachine().String()}
	defer r.cleanUp()

	if err := r.setUp(ctx); err != nil {
		return nil, errors.Join(ctx.Err(), err)
	}
	summary, samples, err := r.play(ctx)
	if err != nil || ctx.Err() != nil {
		return nil, errors.Join(ctx.Err(), err)
	}
	r.console.step("checking the promises")
	verdict, err := r.verdict(ctx)
	if err != nil {
		return nil, err
	}
	verdict.AddTo(&r.seen)
	for _, node := range r.cluster.Nodes {
		if found := node.Panics(); len(found) > 0 {
			return nil, fmt.Errorf("%s survived %d panics, first: %s", node.Name, len(found), found[0])
		}
	}
	if err := r.office.Audit(ctx, &r.seen); err != nil {
		return nil, err
	}
	result := r.report(summary, samples, verdict)
	if err := result.Write(r.Out); err != nil {
		return nil, fmt.Errorf("write the report: %w", err)
	}
	return result, nil
}

func (r *run) cleanUp() {
	for i := len(r.undo) - 1; i >= 0; i-- {
		r.undo[i]()
	}
}

// background runs work until the run is cleaned up.
func (r *run) background(ctx context.Context, work func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	r.undo = append(r.undo, func() {
		cancel()
		running.Wait()
	})
}

// play offers the load, carries out the events and lets the fleet settle.
func (r *run) play(ctx context.Context) (*load.Summary, *samples, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer r.tasks.Wait()
	defer cancel()

	r.console.step("opening the load generator's connections")
	defer r.killGenerators()
	if err := r.launchGenerators(ctx); err != nil {
		return nil, nil, err
	}
	samples := r.baseline(ctx)
	for _, s := range r.switches {
		s.Running.Store(1)
	}
	const headStart = 100 * time.Millisecond
	r.zero = time.Now().Add(headStart)
	for _, g := range r.generators {
		if err := g.Begin(r.zero); err != nil {
			return nil, nil, fmt.Errorf("start the load: %w", err)
		}
	}
	r.console.step("offering the load for %v", r.Scenario.Duration())
	r.tasks.Go(func() { r.sampleLinks(ctx, samples) })
	r.awaited(func() { r.sampleWindow(ctx, samples) })
	r.awaited(func() { samples.time.CPUSpans = FollowCores(ctx, r.Scenario, r.zero, &r.cpu, r.groups) })
	r.awaited(func() { r.profile(ctx) })
	r.awaited(func() { r.fireEvents(ctx) })
	if r.power != nil {
		r.tasks.Go(func() {
			r.power.Serve(ctx, func(node string) error { return r.powerOff(ctx, r.cluster.Node(node)) })
		})
	}
	for _, f := range r.Scenario.Functions {
		r.tasks.Go(func() { r.handOver(ctx, f) })
	}

	summary, err := r.awaitGenerators()
	if err != nil {
		return nil, nil, err
	}
	r.settle(ctx)
	return summary, samples, nil
}

// awaited starts a task that the run does not end without, unless time runs out.
func (r *run) awaited(task func()) {
	r.unfinished.Add(1)
	r.tasks.Go(func() {
		defer r.unfinished.Add(-1)
		task()
	})
}

// until waits for a moment of the scenario, and reports whether it came.
func (r *run) until(ctx context.Context, at time.Duration) bool {
	return poll.Sleep(ctx, time.Until(r.zero.Add(at)))
}

func (r *run) now() time.Duration { return time.Since(r.zero) }

func (r *run) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen.Notes = append(r.seen.Notes, fmt.Sprintf(format, args...))
}

// invalidate records that the harness failed to do what the scenario says.
func (r *run) invalidate(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen.InvalidBecause = append(r.seen.InvalidBecause, fmt.Sprintf(format, args...))
}
