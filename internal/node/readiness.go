package node

import (
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/plan/standby"
)

// publishReadiness shows other goroutines what the node could do for each function.
// It goes by what the planner is told, so the two agree on fitness and draining.
func (l *loop) publishReadiness(locals []plan.Local, freeMemory int64) {
	for _, local := range locals {
		f := l.function(local.Function)
		if f == nil { // a canary's companion
			continue
		}
		chunks := time.Duration(f.record.Snapshot.Chunks())
		r := readiness.Node{
			Ready: local.Ready, Most: local.Live + l.shared.Room.Free(), Rights: local.Rights,
			InMemory: f.inMemory, Stored: f.copy != plan.Whole && f.disk >= standby.Idle,
			Start: local.StartTime, Copy: f.chunkCopy * chunks, Load: f.chunkLoad * chunks,
		}
		if local.Ceiling != nil {
			r.Most = min(r.Most, *local.Ceiling)
		}
		if f.pool.Status().Failure != "" || f.inMemory == 0 && !f.filling && freeMemory < image.Footprint(f.record.Snapshot) {
			r.Most = min(r.Most, r.Ready)
		}
		f.published.Store(&r)
	}
}

// readiness is at most one planning period old.
func (f *function) readiness() readiness.Node {
	if r := f.published.Load(); r != nil {
		return *r
	}
	return readiness.Node{}
}
