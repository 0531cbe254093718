// Package sdk turns an http.Handler into a forktree function.
//
//	func init() {
//		prices := loadPrices() // in each replica; under clone:, once for all clones
//		sdk.Handle(newHandler(prices))
//	}
//
//	func main() {} // Go requires it, and forktree never calls it
//
// An instance handles one request at a time, unless the manifest's concurrency allows more. Handlers
// then run beside each other, as under net/http. Goroutines, timers and contexts work
// as on any server, also after the answer, and the instance keeps its memory until it stops.
// docs/go-functions.md lists all that differs from a normal server.
//
// Each instance starts itself, unless the manifest says clone:. Then it is a copy of one start,
// paused and resumed many times. A clone gets new values from crypto/rand and from every generator
// of math/rand and math/rand/v2, whatever its seed, and starts with every sync.Pool empty. Whatever
// else must be unique or fresh, make in AfterClone. docs/cloning.md has the contract.
//
// The package compiles for any platform, so handlers can be tested as usual.
package sdk

import (
	"context"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/sdk/internal/host"
)

var function struct {
	handler        http.Handler
	beforeSnapshot []func()
	afterClone     []func()
	flush          []*flushHook
	identity       string
	isReplica      bool
}

type flushHook struct {
	run     func(context.Context)
	running atomic.Bool
}

// Handle sets the function's handler. Call it from an init function. Request
// paths do not include the gateway's /function/<name> prefix.
func Handle(handler http.Handler) { function.handler = handler }

// BeforeSnapshot adds a hook that runs once, when the function is warm. A replica runs it too.
func BeforeSnapshot(hook func()) {
	function.beforeSnapshot = append(function.beforeSnapshot, hook)
}

// OnFlush adds a hook that sends on whatever the function has buffered. It runs
// before each snapshot and as an instance stops, perhaps more than once and beside
// other work, and must leave the function working. ctx ends with the manifest's grace.
func OnFlush(hook func(ctx context.Context)) {
	function.flush = append(function.flush, &flushHook{run: hook})
}

// AfterClone adds a hook that runs once in every instance, replicas included, before it serves.
// A clone's overdue timers wait for it, and so do requests. If it panics, the instance does not start.
func AfterClone(hook func()) { function.afterClone = append(function.afterClone, hook) }

// Identity names this instance, as "<instance>/1". No other has the same. In a function
// that is cloned, it is empty before the snapshot.
func Identity() string {
	if function.identity == "" && host.Initialising() {
		// What start-up makes of it is the same in all clones, as with the host's name.
		_, _ = os.Hostname()
	}
	return function.identity
}

// IsSample reports whether forktree itself sent the request, to warm the
// function or to try a new instance. Such a request should have no side effects.
func IsSample(r *http.Request) bool { return r.Header.Get(abi.SampleHeader) == "1" }

// IsRehearsal reports whether the request comes from `forktree rehearse`, and not from a buyer. No buyer can make it true.
func IsRehearsal(r *http.Request) bool { return r.Header.Get(abi.RehearsalHeader) == "1" }

// Block waits with all goroutines stopped, as if it were computing. It is for
// benchmarks, and costs less than time.Sleep. With a concurrency above 1 it is time.Sleep.
func Block(d time.Duration) { block(d) }

// Transport sends requests through the node's connection pools, to the hosts
// in the manifest's allow_hosts. Inside a function it is http.DefaultTransport,
// so http.Get and a plain http.Client use it too.
var Transport http.RoundTripper = newTransport()
