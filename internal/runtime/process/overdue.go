package process

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/process/egress"
)

// This file judges the calls of a new clone's overdue timers.

// overdueLimit is the longest that a clone's hook waits for them.
const overdueLimit = 2 * time.Second

// overdueCalls repeats a deploy's trial of timers in each clone, which has the real date. Until a clone has had a request
// or spoken to a host, only the snapshot can be the cause of a call, so every clone would make it.
type overdueCalls struct {
	declared []string

	mu       sync.Mutex // guards the rest
	over     bool
	withheld string // the first host; no call leaves after that
}

// guardCalls returns nil, and leaves the tap alone, if the clone may make any call.
func guardCalls(spec runtime.CloneSpec, tap *egress.Tap) *overdueCalls {
	fn := spec.Function
	o := &overdueCalls{declared: slices.Concat(fn.BackgroundHosts, fn.CheckedConnections)}
	undeclared := func(host string) bool { return !slices.Contains(o.declared, host) }
	if !spec.MustDeclare || fn.Clone.Mode != manifest.CloneOn || !slices.ContainsFunc(fn.ReachableHosts(), undeclared) {
		return nil
	}
	tap.Withholds, tap.Copy = o.withholds, func(string, []byte) { o.end() }
	return o
}

func (o *overdueCalls) withholds(target string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.over && !outbound.Lists(o.declared, target) {
		o.over, o.withheld = true, target
	}
	return o.withheld != ""
}

func (o *overdueCalls) end() (withheld string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.over = true
	return o.withheld
}

// judge comes before a clone's first request. It may be called on nil.
func (o *overdueCalls) judge(ctx context.Context, in *instance) error {
	if o == nil {
		return nil
	}
	in.awaitQuiet(ctx, overdueLimit, func() bool {
		o.mu.Lock()
		over := o.over
		o.mu.Unlock()
		return !over && in.calls.Busy()
	})
	host := o.end()
	if host == "" {
		return nil
	}
	fmt.Fprintf(in.output, "forktree: an overdue timer called %s, as it would in every clone. The call was held back, and a replica takes this "+
		"clone's place. If every clone may make it, list the host under background_hosts\n", host)
	in.end()
	return fmt.Errorf("%w (%s)", runtime.ErrUndeclaredCall, host)
}
