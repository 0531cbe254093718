package sdk

import "errors"

var refreshHooks []func(input []byte) error

// OnRefresh adds a hook that `forktree snapshot` runs, with its input, in a copy
// of the published snapshot. Unless one fails, the result is a new revision.
//
// Only the bytes that change travel to the nodes, so change values where they
// lie rather than build them anew. Garbage is collected once refreshes have
// allocated an eighth of the heap, and that refresh changes more bytes.
func OnRefresh(hook func(input []byte) error) { refreshHooks = append(refreshHooks, hook) }

func runRefreshHooks(input []byte) error {
	if len(refreshHooks) == 0 {
		return errors.New("the function has none; add one with sdk.OnRefresh, and deploy")
	}
	for _, hook := range refreshHooks {
		if err := hook(input); err != nil {
			return err
		}
	}
	return nil
}
