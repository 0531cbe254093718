package sim

import (
	"fmt"
	"strings"
	"time"
)

// hotBacklog is a wait for cores that shows in buyers' answers.
const hotBacklog = 20 * time.Millisecond

// hotspots are the nodes that were short of cores in the scored window, which the fleet's mean CPU hides.
type hotspots struct {
	machines map[*machine]bool
	longest  time.Duration
	worst    string
}

func (w *world) sampleHotspots() {
	h := &w.hotspots
	if w.Costs.SharedCores || !w.Scenario.Score.Contains(w.now-w.zero) {
		return
	}
	for n := range w.nodes {
		backlog := n.machine.cores.busyUntil - w.now
		if backlog < hotBacklog {
			continue
		}
		h.machines[n.machine] = true
		if backlog > h.longest {
			h.longest, h.worst = backlog, fmt.Sprintf("%s at %v, with %s", n.name, w.now-w.zero, n.describeWork())
		}
	}
}

func (n *node) describeWork() string {
	var parts []string
	for _, d := range n.deployments {
		if len(d.instances) > 0 {
			parts = append(parts, fmt.Sprintf("%d of %s", len(d.instances), d.fn.Name))
		}
	}
	return strings.Join(append(parts, fmt.Sprintf("%d streams to other nodes", len(n.served))), ", ")
}

func (h *hotspots) describe() (notes []string) {
	if len(h.machines) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d nodes were short of cores; the longest wait was %v, on %s",
		len(h.machines), h.longest.Round(time.Millisecond), h.worst)}
}
