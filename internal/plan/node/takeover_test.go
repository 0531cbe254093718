package node

import (
	"testing"

	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/takeover"
)

// A sellingPool has one instance, of the snapshot "old".
type sellingPool struct {
	fakePool
	withdrawn bool
}

func (p *sellingPool) Serves() []string          { return []string{"old"} }
func (p *sellingPool) Uses(string) instances.Use { return instances.Use{Ready: 1} }
func (p *sellingPool) Withdraw(_, _ string)      { p.withdrawn = true }

func TestSlowCopyStopsTheClonesOfAReleaseButNotOfARenewal(t *testing.T) {
	for _, renewed := range [][]string{nil, {"old"}} {
		r, pool := newRig(0), &sellingPool{}
		r.node.Add("shop", pool).Deploy(r.now, Record{Main: &Revision{Snapshot: "new", Program: r, Renewed: renewed}}, Change{Revised: true})
		r.run(2 * takeover.Limit)
		if pool.withdrawn != (renewed == nil) {
			t.Errorf("with %v renewed, the old clones were stopped: %v", renewed, pool.withdrawn)
		}
	}
}
