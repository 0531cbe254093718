package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// describePermits has a line for each host to which a full quota's requests could not all have a connection.
func describePermits(fn manifest.Function) (lines string) {
	for _, host := range slices.Sorted(maps.Keys(fn.ConnectionLimits)) {
		if limit, requests := fn.ConnectionLimits[host], fn.Quota*fn.Lanes(); limit < requests {
			lines += fmt.Sprintf("Its quota could run %d requests at once, and connection_limits allows %d connections to %s. "+
				"Keep its instances' pools within that together, or requests that open one more will fail.\n", requests, limit, host)
		}
	}
	return lines
}
