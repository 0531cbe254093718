package node

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
)

// awaitOutgoing has the function's record taken in again when the first of those snapshots can no longer run.
func (l *loop) awaitOutgoing(f *function, outgoing []catalog.Outgoing, now time.Time) {
	if f.outgoingEnds != nil {
		f.outgoingEnds.Stop()
	}
	if len(outgoing) == 0 {
		return
	}
	first := slices.MinFunc(outgoing, func(a, b catalog.Outgoing) int { return a.Until.Compare(b.Until) })
	f.outgoingEnds = time.AfterFunc(min(first.Until.Sub(now), time.Minute), func() { // the agreed clock may be corrected meanwhile
		l.do(func() {
			if f.rules.Deployed() {
				l.deploy(f, f.record)
				l.rules.Sync(l.now())
			}
		})
	})
}

// onlyRenewed lists the earlier snapshots of the main revision that hold no former secret.
func onlyRenewed(view *catalog.View, record catalog.Function) (ids []string) {
	for _, o := range record.Outgoing {
		if o.Revision == record.Main && len(view.RotatedIn(o)) == 0 {
			ids = append(ids, o.Snapshot.String())
		}
	}
	return ids
}

func metricsPaths(outgoing []catalog.Outgoing) (paths []string) {
	for _, o := range outgoing {
		if o.Metrics != "" {
			paths = append(paths, o.Metrics)
		}
	}
	return paths
}
