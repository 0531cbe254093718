// Package sdk turns an http.Handler into a forktree function.
//
//	func init() {
//		prices := loadPrices() // runs once, at deploy; every clone starts with the result
//		sdk.Handle(newHandler(prices))
//	}
//
//	func main() {} // Go requires it, and forktree never calls it
//
// An instance handles one request at a time. Goroutines, timers and contexts work
// as on any server, also after the answer. A clone that has used up its memory is
// reborn from its snapshot, which is like a graceful restart: it finishes its work
// first, and then forgets what requests left in memory. Only one with a goroutine,
// a timer or a lock of the program's collects its garbage, and so lasts longer.
// docs/differences.md lists all that differs from a normal server.
//
// Each life gets new values from crypto/rand, math/rand and math/rand/v2, also from
// generators of its own whose seeds would differ between replicas, and starts with
// every sync.Pool empty. Other generators and ids that the function made itself are
// copied with the rest of memory, so renew them in AfterClone.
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
	inTrial        bool // one whose calls are held back
}

type flushHook struct {
	run     func(context.Context)
	running atomic.Bool
}

// Handle sets the function's handler. Call it from an init function. Request
// paths do not include the gateway's /function/<name> prefix.
func Handle(handler http.Handler) { function.handler = handler }

// BeforeSnapshot adds a hook that runs once, when the function is warm.
func BeforeSnapshot(hook func()) {
	function.beforeSnapshot = append(function.beforeSnapshot, hook)
}

// OnFlush adds a hook that sends on whatever the function has buffered. It runs
// before each snapshot and before each life ends, perhaps more than once and beside
// other work, and must leave the function working. ctx ends with the manifest's grace.
func OnFlush(hook func(ctx context.Context)) {
	function.flush = append(function.flush, &flushHook{run: hook})
}

// AfterClone adds a hook that runs at the start of every life of every clone,
// before its overdue timers. Requests wait for it, so keep it short.
func AfterClone(hook func()) { function.afterClone = append(function.afterClone, hook) }

// Identity names this life of this clone, as "<instance>/<life>". No other has
// the same. It is empty before the snapshot.
func Identity() string {
	if function.inTrial {
		return "trial/0" // its calls are compared across rounds and trials, and may name it
	}
	if host.Initialising() {
		// What start-up makes of it is the same in all clones, as with the host's name.
		_, _ = os.Hostname()
	}
	if function.identity == "" && host.Rehearsing() {
		return host.RehearsalIdentity // so that a seed which is made of it is renewed
	}
	return function.identity
}

// IsSample reports whether forktree itself sent the request, to warm the
// function or to try a new clone. Such a request should have no side effects.
func IsSample(r *http.Request) bool { return r.Header.Get(abi.SampleHeader) == "1" }

// Block waits with all goroutines stopped, as if it were computing. It is for
// benchmarks, and costs less than time.Sleep.
func Block(d time.Duration) { block(d) }

// Transport sends requests through the node's connection pools, to the hosts
// in the manifest's allow_hosts. Inside a function it is http.DefaultTransport,
// so http.Get and a plain http.Client use it too.
var Transport http.RoundTripper = newTransport()
