package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/power"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// A lifecycle is locked to kill, pause, stop or revive its node. It comes before run.mu.
type lifecycle struct {
	sync.Mutex
	poweredOff func() // if the node was fenced as it lingered, tells the judge of its return
}

// fenceFlags opens the power switch, if the scenario has fencing.
func (r *run) fenceFlags() (flags []string, err error) {
	if r.Scenario.Fleet.FenceAfter == 0 {
		return nil, nil
	}
	if r.power, err = power.Open(r.scratch); err != nil {
		return nil, err
	}
	r.undo = append(r.undo, r.power.Close)
	return []string{"--fence-command=" + r.power.Program, "--fence-after=" + r.Scenario.Fleet.FenceAfter.String()}, nil
}

// powerOff is the fencing command. A node that a fault holds down comes back when
// that fault ends.
func (r *run) powerOff(ctx context.Context, n *local.Node) error {
	r.lives[n.Name].Lock()
	defer r.lives[n.Name].Unlock()
	r.mu.Lock()
	down, lingers := slices.Contains(r.faults.down, n.Name), slices.Contains(r.faults.lingering, n.Name)
	r.seen.Events = append(r.seen.Events, report.Event{AtS: report.Seconds(r.now()), Do: report.Fence, Hit: []string{n.Name}})
	r.mu.Unlock()
	kill := scenario.Event{Do: scenario.Kill}
	switch {
	case lingers && n.Running() && r.lives[n.Name].poweredOff == nil:
		r.cpu.Read([]int{n.PID()})
		r.lives[n.Name].poweredOff = r.judge.struck(kill, n.Name)
		r.watcher.died(n.Name)
	case !down:
		r.note("%s was fenced at %v, when no fault held it down", n.Name, r.now().Round(time.Millisecond))
		mend, err := r.kill(kill, n, nil)
		if err != nil {
			return err
		}
		r.awaited(func() {
			if r.until(ctx, r.now()+power.BootTime) {
				if err := mend(ctx); err != nil {
					r.invalidate("%s could not be started after it was fenced: %v", n.Name, err)
				}
			}
		})
	}
	return n.Kill()
}

// revive ends a pause or a stop. A paused node that has been fenced takes a new start too.
func (r *run) revive(n *local.Node, stopped bool) error {
	r.lives[n.Name].Lock()
	defer r.lives[n.Name].Unlock()
	r.unmark(&r.faults.lingering, n.Name)
	defer r.unmark(&r.faults.down, n.Name)
	if over := r.lives[n.Name].poweredOff; over != nil {
		r.lives[n.Name].poweredOff = nil
		defer over()
	} else if !stopped {
		return n.Resume()
	}
	return n.Restart()
}
