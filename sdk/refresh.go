package sdk

import (
	"errors"
	"runtime/debug"
)

var refreshHooks []func(input []byte) error

// OnRefresh adds a hook that `forktree snapshot` runs, with its input, in a copy
// of the published snapshot. Unless one fails, the result is a new revision.
//
// Only the bytes that change travel to the nodes, so change values where they
// lie rather than build them anew. No garbage is collected: whatever a hook
// allocates stays in the snapshot until the next deploy.
func OnRefresh(hook func(input []byte) error) { refreshHooks = append(refreshHooks, hook) }

func runRefreshHooks(input []byte) error {
	if len(refreshHooks) == 0 {
		return errors.New("the function has none; add one with sdk.OnRefresh, and deploy")
	}
	var before, after debug.GCStats
	debug.ReadGCStats(&before)
	for _, hook := range refreshHooks {
		if err := hook(input); err != nil {
			return err
		}
	}
	if debug.ReadGCStats(&after); after.NumGC != before.NumGC {
		return errors.New("it collected garbage, which rewrites much of the heap; leave the collector alone, or deploy instead")
	}
	return nil
}
