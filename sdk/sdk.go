// Package sdk turns an http.Handler into a forktree function.
//
//	func init() {
//		prices := loadPrices() // runs once, at deploy; every clone starts with the result
//		sdk.Handle(newHandler(prices))
//	}
//
//	func main() {} // Go requires it, and forktree never calls it
//
// An instance handles one request at a time, and goroutines run only while it
// does. What a request leaves in memory may be forgotten before the next: a
// clone never collects garbage, and is instead reborn from its snapshot. A
// panic costs the request and the instance.
//
// Each life gets new values from crypto/rand and from the top-level functions
// of math/rand and math/rand/v2. Generators and ids that the function made
// itself are copied with the rest of memory, so renew them in AfterClone.
//
// The package compiles for any platform, so handlers can be tested as usual.
package sdk

import (
	"net/http"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

var function struct {
	handler        http.Handler
	beforeSnapshot []func()
	afterClone     []func()
	identity       string
}

// Handle sets the function's handler. Call it from an init function. Request
// paths do not include the gateway's /function/<name> prefix.
func Handle(handler http.Handler) { function.handler = handler }

// BeforeSnapshot adds a hook that runs once, when the function is warm.
func BeforeSnapshot(hook func()) {
	function.beforeSnapshot = append(function.beforeSnapshot, hook)
}

// AfterClone adds a hook that runs at the start of every life of every clone.
// Requests wait for it, so keep it short.
func AfterClone(hook func()) { function.afterClone = append(function.afterClone, hook) }

// Identity names this life of this clone, as "<instance>/<life>". No other has
// the same. It is empty before the snapshot.
func Identity() string { return function.identity }

// IsSample reports whether forktree itself sent the request, to warm the
// function or to try a new clone. Such a request should have no side effects.
func IsSample(r *http.Request) bool { return r.Header.Get(abi.SampleHeader) == "1" }

// Block waits as an outbound call does, with all goroutines stopped. It costs
// less than time.Sleep, which goes through Go's scheduler.
func Block(d time.Duration) { block(d) }

// Transport sends requests through the node's connection pools, to the hosts
// in the manifest's allow_hosts. Inside a function it is http.DefaultTransport,
// so http.Get and a plain http.Client use it too. A call blocks all goroutines.
var Transport http.RoundTripper = newTransport()
