package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// A generator offers an equal part of the load. One is enough, unless there are many browsers.
type generator struct {
	*load.Process
	job load.Job
}

func (r *run) launchGenerators(ctx context.Context) error {
	gateways := map[string]string{}
	for _, n := range r.cluster.Nodes {
		gateways[n.Name] = n.GatewayURL()
	}
	parts := load.ProcessesFor(r.Scenario)
	for part := range parts {
		job := load.Job{
			Scenario: r.Scenario, Gateways: gateways, RecordPath: filepath.Join(r.scratch, fmt.Sprint("records-", part)),
			NameBuyers: r.office.Audits(), FirstBuyer: uint64(part) << 32, HeedWeights: true,
		}
		if parts > 1 {
			job.Share = scenario.Share{Part: part, Parts: parts}
		}
		cmd := load.Command(ctx, r.Binary)
		process, err := load.Launch(cmd, job)
		if err != nil {
			return err
		}
		r.generators, r.cpu.Generators = append(r.generators, generator{process, job}), append(r.cpu.Generators, cmd.Process.Pid)
	}
	return nil
}

func (r *run) killGenerators() {
	for _, g := range r.generators {
		g.Kill()
	}
}

// awaitGenerators adds up their progress, and then their tallies and errors.
func (r *run) awaitGenerators() (*load.Summary, error) {
	var mu sync.Mutex
	var all sync.WaitGroup
	count := len(r.generators)
	latest, summaries, failures := make([]load.Progress, count), make([]*load.Summary, count), make([]error, count)
	for i, g := range r.generators {
		all.Go(func() {
			summaries[i], failures[i] = g.Wait(func(p load.Progress) {
				mu.Lock()
				defer mu.Unlock()
				if latest[i] = p; i > 0 {
					return
				}
				for _, other := range latest[1:] {
					p.OfferedRPS, p.GoodRPS, p.Lost = p.OfferedRPS+other.OfferedRPS, p.GoodRPS+other.GoodRPS, p.Lost+other.Lost
				}
				r.showProgress(p)
			})
		})
	}
	all.Wait()
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	sum := &load.Summary{Tally: summaries[0].Tally, Errors: map[string]int64{}}
	for i, s := range summaries {
		for cause, attempts := range s.Errors {
			sum.Errors[cause] += attempts
		}
		if i > 0 {
			failures[i] = sum.Tally.Merge(s.Tally)
		}
	}
	return sum, errors.Join(failures...)
}
