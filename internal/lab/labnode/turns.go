package labnode

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
)

// turns lets a doubling parent feed one child at a time, with all of its link.
// A child has several streams, and keeps the turn until the last has ended.
type turns struct {
	sameSite func(node string) bool

	mu      sync.Mutex
	waiting []policy.Child // one entry for each stream
	serving string
	streams int // of serving
}

const turnPoll = 2 * time.Millisecond

// hold blocks a stream until the parent's image is whole and it is the child's turn.
func (t *turns) hold(ctx context.Context, name string, whole <-chan struct{}) (release func()) {
	child := policy.Child{Name: name, SameSite: t.sameSite(name)}
	select {
	case <-whole:
	case <-ctx.Done():
		return func() {}
	}
	t.mu.Lock()
	t.waiting = append(t.waiting, child)
	t.mu.Unlock()
	for {
		// Waiting first lets children that were all held by whole line up.
		select {
		case <-time.After(turnPoll):
		case <-ctx.Done():
			t.mu.Lock()
			defer t.mu.Unlock()
			t.leaveLine(child)
			return func() {}
		}
		if t.take(child) {
			return t.release
		}
	}
}

func (t *turns) take(child policy.Child) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.streams == 0 {
		t.serving = slices.MinFunc(t.waiting, policy.ServeFirst).Name
	}
	if t.serving != child.Name {
		return false
	}
	t.streams++
	t.leaveLine(child)
	return true
}

func (t *turns) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streams--
}

func (t *turns) leaveLine(child policy.Child) {
	i := slices.Index(t.waiting, child)
	t.waiting = slices.Delete(t.waiting, i, i+1)
}
