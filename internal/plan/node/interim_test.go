package node

import (
	"testing"

	"github.com/forktree/forktree/internal/plan/instances"
)

func (r *rig) HoldsFormerSecret() bool        { return false }
func (r *rig) Drop(string)                    {}
func (p *fakePool) Uses(string) instances.Use { return instances.Use{} }
func (p *fakePool) Withdraw(_, _ string)      {}

type drained struct{ *rig }

func (drained) Phase() Phase { return Replacing }

func TestOldImageStandsInOnlyOnANodeThatCommandsWaitFor(t *testing.T) {
	for name, c := range map[string]struct {
		rights   []int // at the release, and then at each step
		drained  bool
		standsIn bool
	}{
		"rights throughout":      {rights: []int{1, 1, 2}, standsIn: true},
		"rights that come later": {rights: []int{0, 1}},
		"rights that come back":  {rights: []int{1, 0, 1}},
		"a drained node":         {rights: []int{1, 1}, drained: true},
	} {
		r := newRig(1)
		f, pool := r.node.Add("shop", r.pools["f0"]), r.pools["f0"]
		if c.drained {
			r.node.Machine = drained{r}
		}
		r.copies["old"], pool.status.Rights = Copies{InMemory: true, Whole: true, Arrived: 1}, c.rights[0]
		f.Deploy(r.now, Record{Main: &Revision{Snapshot: "old", Program: r}}, Change{Revised: true})
		r.node.Sync(r.now)
		f.Deploy(r.now, Record{Main: &Revision{Snapshot: "new", Program: r}}, Change{Revised: true, Replaced: true})
		for _, pool.status.Rights = range c.rights[1:] {
			r.node.Touch("shop")
			r.node.Sync(r.now)
		}
		if _, got := f.Interim(); got != c.standsIn {
			t.Errorf("%s: the old image stands in: %v", name, got)
		}
	}
}
