package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/weight"
	"github.com/forktree/forktree/internal/sys/cores"
)

// weigh mirrors package node's. Each nap is taken to end as late as a thread that woke now would run.
func (n *node) weigh(span time.Duration) {
	before := n.reading.Shed
	requested := func(d *deployment) bool { return n.now-d.lastRequest < quietSpell }
	if before == 0 && !slices.ContainsFunc(n.deployments, requested) {
		n.scale, n.reading = weight.Scale{}, weight.Reading{}
		return
	}
	p := n.machine.cores
	late := max(0, p.busyUntil-n.now) + p.wake + p.idleWake
	heldUp := float64(span) * float64(max(0, late-cores.TimerSlack)) / float64(cores.Nap+late)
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
