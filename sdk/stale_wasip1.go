package sdk

import (
	"context"
	"fmt"
	"hash/maphash"
	"net/http"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// A cache may answer from what it has while a goroutine reloads it. On a server that is a
// moment old. In a new life it is the deploy's, and no timer gives the catch-up a reason to
// reload. So a request that overtakes such a reload waits for it, and fails if the data has changed.

// startUpReads is what the init functions fetched, for as long as this life has not fetched it again.
type startUpReads struct {
	bodies map[uint64]uint64 // a hash of each, by a hash of its URL
	sealed bool              // the init functions are over

	open    int           // reloads that goroutines other than the handler's have begun
	ended   chan struct{} // one of them has
	changed string        // the host of one that failed or brought news
}

var startUp = startUpReads{bodies: map[uint64]uint64{}, ended: make(chan struct{}, 1)}

// watch comes before a call. Its result gets the response, which is empty if there is none.
func (s *startUpReads) watch(method, url, to string) (done func(abi.Response)) {
	const mostKept = 4096
	goruntime.Pin()
	defer goruntime.Unpin()
	key := maphash.String(callSeed, url)
	before, known := s.bodies[key]
	if method != http.MethodGet || !known && (s.sealed || len(s.bodies) == mostKept) {
		return func(abi.Response) {}
	}
	isClone := function.identity != ""
	beside := isClone && goruntime.GoroutineID() != requests.goroutine && !isRoutine(origin())
	if beside {
		s.open++
	}
	return func(response abi.Response) {
		goruntime.Pin()
		defer goruntime.Unpin()
		body := maphash.Bytes(callSeed, response.Body)
		hasData := response.Status == http.StatusOK && len(response.Body) > 0
		switch {
		case !isClone && hasData:
			s.bodies[key] = body
		case isClone && (hasData || response.Status == http.StatusNotModified):
			delete(s.bodies, key)
		}
		if !beside {
			return
		}
		if s.open--; body != before && response.Status != http.StatusNotModified {
			s.changed = to
		}
		select {
		case s.ended <- struct{}{}:
		default:
		}
	}
}

// check is for the handler's goroutine, before the first thing that its request sends.
func (s *startUpReads) check(ctx context.Context) error {
	if len(s.bodies) == 0 || function.identity == "" {
		return nil
	}
	s.changed = ""
	host.Yield() // a goroutine that the handler has started gets as far as its call
	for s.open > 0 && ctx.Err() == nil {
		select {
		case <-s.ended:
		case <-ctx.Done():
		}
	}
	if s.changed == "" {
		return nil
	}
	return fmt.Errorf("the request was failed, since it may have used data from the time of the deploy: a goroutine was still reloading that from %s; "+
		"reload it in sdk.AfterClone too, or with a ticker", s.changed)
}
