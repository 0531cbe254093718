package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/weight"
	"github.com/forktree/forktree/internal/sys/cores"
)

// naps stand for those of cores.HeldUp. Each of a node's jobs samples how late one would end.
type naps struct {
	heldUp float64 // the sum of the shares of their time
	count  int
}

func (s *naps) add(late time.Duration) {
	if s.count++; late > cores.TimerSlack {
		s.heldUp += float64(late-cores.TimerSlack) / float64(cores.Nap+late)
	}
}

// weigh mirrors package node's.
func (n *node) weigh(span time.Duration) {
	before, heldUp := n.reading.Shed, float64(span)*n.naps.heldUp/float64(max(1, n.naps.count))
	n.naps = naps{}
	requested := func(d *deployment) bool { return n.now-d.lastRequest < quietSpell }
	if before == 0 && !slices.ContainsFunc(n.deployments, requested) {
		n.scale, n.reading = weight.Scale{}, weight.Reading{}
		return
	}
	n.reading = n.scale.Observe(span, time.Duration(heldUp), n.agent.UsualHeldUp())
	if shed := n.reading.Shed; shed != before {
		n.after(scenario.WeightDelay, func() { n.heeded.Shed = shed })
	}
}

// byWeight returns the node that takes a buyer who was drawn for a healthy one.
func (w *world) byWeight(drawn *node) *node {
	if drawn.heeded.Shed == 0 {
		return drawn
	}
	return scenario.ByWeight(drawn.machine, drawn.site.machines, drawn.site.balancer.Float64(), func(m *machine) int {
		if !w.healthy(m.node) {
			return 0
		}
		return m.node.heeded.Weight()
	}).node
}
