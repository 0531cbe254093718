package node

import (
	"context"
	"slices"
	"time"
)

// copyProbePeriod is both the gap between two searches for a copy, and the wait for one node.
const copyProbePeriod = time.Second

// A copySearch finds out whether a function fails for want of its snapshot, which
// planners cannot tell from a slow start.
type copySearch struct {
	refused     uint64 // the gateway's count when the last search began
	next        time.Time
	result      <-chan bool // nil unless a search is under way
	unreachable bool
}

// syncCopySearch asks the nodes that store a snapshot only while the function has
// no instance anywhere and somebody has asked for one in vain, so a fleet at rest
// sends nothing. A node that has the image in memory alone soon lists itself.
func (l *loop) syncCopySearch(f *function, refused uint64) {
	s := &f.copySearch
	select {
	case found := <-s.result:
		s.result, s.unreachable, s.next = nil, !found, time.Now().Add(copyProbePeriod)
	default:
	}
	wanted := s.unreachable || refused != s.refused || l.scaleOuts.open(f.name)
	if f.rules.HasCopy() || !f.rules.Outlook().NoneReady {
		*s = copySearch{refused: refused}
	} else if wanted && s.result == nil && time.Now().After(s.next) {
		result, stored, id := make(chan bool, 1), f.record.Stored, f.main.id
		s.result, s.refused = result, refused
		go func() {
			result <- slices.ContainsFunc(stored, func(node string) bool {
				ctx, cancel := context.WithTimeout(context.Background(), copyProbePeriod)
				defer cancel()
				has, _ := l.peers.HasCopy(ctx, node, id) // a node that does not answer has none to offer
				return has
			})
			l.changed(f.name)
		}()
	}
	f.front.SetSnapshotUnreachable(s.unreachable)
}
