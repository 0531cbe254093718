package sim

import (
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// countStranded tells the tally of the buyers whom a dead or frozen node has lost: all that it holds, or if it
// goes on, those who are already late.
func (n *node) countStranded(goesOn bool) {
	moment := scenario.Window{From: n.now - n.zero, To: n.now - n.zero}
	if n.seen.Outages == nil {
		n.seen.Outages = report.Outages{}
	}
	n.seen.Outages[n.name] = append(n.seen.Outages[n.name], moment)
	for _, b := range n.clients {
		if !goesOn || moment.To-b.Due > n.Scenario.Deadline {
			n.tally.AddLoss(b.Due, report.Loss{Function: b.Function, Node: n.name, Open: moment})
		}
	}
}
