package node

import (
	"sync"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// news collects the names of what has changed, until the loop takes them. It holds each once, so
// it is no larger than the node's functions, or its snapshots.
type news[Name comparable] struct {
	mu    sync.Mutex
	names map[Name]struct{}
}

func (n *news[Name]) add(name Name) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.names == nil {
		n.names = map[Name]struct{}{}
	}
	n.names[name] = struct{}{}
}

func (n *news[Name]) take() (names map[Name]struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	names, n.names = n.names, nil
	return names
}

// wake asks for a report at once. It does not block, and nor do the next three.
func (l *loop) wake() { poll.Nudge(l.urgent) }

// requested says that a function has requests after a quiet spell.
func (l *loop) requested(function string) {
	l.changedFunctions.add(function)
	l.wake()
}

func (l *loop) copiesChanged(id snapshot.ID) {
	l.changedSnapshots.add(id)
	l.wake()
}

// changed asks for a report on the function soon.
func (l *loop) changed(function string) {
	l.changedFunctions.add(function)
	poll.Nudge(l.notable)
}

// takeNews passes all that on to the rules.
func (l *loop) takeNews() {
	for function := range l.changedFunctions.take() {
		l.rules.Touch(function)
	}
	for id := range l.changedSnapshots.take() {
		l.rules.TouchSnapshot(id.String())
	}
}
