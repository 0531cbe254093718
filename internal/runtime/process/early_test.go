package process_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

func nodeReplica(t *testing.T, source string, h2c bool) runtime.Instance {
	fn, artifact := inNode(t, source)
	delete(fn.Env, reseed.EchoSwitch)
	fn.Concurrency, fn.Timeout = 1, time.Minute
	if h2c {
		fn.Protocol = manifest.ProtocolH2C
	}
	s := packaged(t, fn, artifact)
	return s.replica(s.whole())
}

// It answers twenty uploads at once, and reads them when it has lost all the connections that it is going to.
const readsLateInH2C = `const held = [], late = []; let whole = 0;
require('http2').createServer((request, response) => {
  if (request.url === '/read') setTimeout(() => late.forEach((read) => read()), 200);
  if (request.url !== '/upload') return response.end(String(whole));
  request.once('data', (first) => {
    let size = first.length;
    request.pause();
    late.push(() => request.on('data', (piece) => { whole += (size += piece.length) === 60000 }).resume());
    if (held.push(response) === 20) setTimeout(() => held.forEach((response) => response.end()), 100);
  });
}).listen(8080)`

func TestH2CServerReadsAnAnsweredBodyThoughItsConnectionIsNotKept(t *testing.T) {
	t.Parallel()
	in := nodeReplica(t, readsLateInH2C, true)
	var uploads sync.WaitGroup
	for range 20 {
		uploads.Go(func() {
			answer, err := tryExchange(t.Context(), in, exchange.Request{Head: request("POST", "/upload", strings.Repeat("x", 60_000))})
			if err == nil {
				_, err = answer.Rest()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	uploads.Wait()
	ask(t, in, request("GET", "/read", ""))
	awaitAnswer(t, in, "/", "20")
}
