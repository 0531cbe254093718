package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// printSplits warns of nodes that run but cannot reach each other, or that
// disagree on who plans for them.
func printSplits(w io.Writer, status *apiv1.StatusResponse) {
	var warnings []string
	leads, planners := map[string]bool{}, map[string]map[string]bool{}
	for _, node := range status.Nodes {
		if planners[node.Site] == nil {
			planners[node.Site] = map[string]bool{}
		}
		if planners[node.Site][node.Planner] = true; node.Lead != "" {
			leads[node.Lead] = true
		}
		for _, other := range node.ReachesThroughOthers {
			warnings = append(warnings, fmt.Sprintf("%s reaches %s only through other nodes", node.Name, other))
		}
		if len(node.UnreachableSites) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s gets no answer from any node in %s", node.Name, strings.Join(node.UnreachableSites, ", ")))
		}
	}
	list := func(names map[string]bool) string { return strings.Join(slices.Sorted(maps.Keys(names)), ", ") }
	for _, site := range slices.Sorted(maps.Keys(planners)) {
		if len(planners[site]) > 1 {
			warnings = append(warnings, fmt.Sprintf("the nodes in %s follow different planners: %s", site, list(planners[site])))
		}
	}
	if len(leads) > 1 {
		warnings = append(warnings, "the sites follow different lead planners: "+list(leads))
	}
	if len(warnings) > 0 {
		fmt.Fprintf(w, "\nThe fleet is split. Check the network before you remove a node:\n  %s\n", strings.Join(warnings, "\n  "))
	}
}
