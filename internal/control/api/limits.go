package api

import (
	"fmt"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/outbound"
)

// warnOfOtherLimits names the functions that limit one of a function's hosts differently.
func warnOfOtherLimits(view *catalog.View, fn manifest.Function, who caller, warn func(string)) {
	for _, host := range slices.Sorted(maps.Keys(fn.ConnectionLimits)) {
		for _, name := range slices.Sorted(maps.Keys(view.Functions)) {
			own, other := fn.ConnectionLimits[host], outbound.LimitOf(view.Functions[name].Spec.ConnectionLimits, host)
			if name != fn.Name && other > 0 && other != own {
				if !who.Covers(name) {
					name = "another function"
				}
				warn(fmt.Sprintf("%s limits the connections to %s to %d, and this function to %d. They share them, and the lower limit holds", name, host, other, own))
			}
		}
	}
}
