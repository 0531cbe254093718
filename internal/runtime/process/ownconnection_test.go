package process_test

import (
	"testing"

	"github.com/forktree/forktree/internal/runtime/process"
)

func TestHandlerThatKeepsItsSocketCostsTheNextBuyerNothing(t *testing.T) {
	t.Parallel()
	fn, artifact := inNode(t, `let earlier;
require('http').createServer((request, response) => {
  if (request.url === '/keep') earlier = request.socket;
  if (request.url === '/order') earlier.destroy();
  response.writeHead(200, { 'Content-Length': 2 }).write('ok');
  if (request.url !== '/linger') response.end();
}).listen(8080);`)
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	process.StopConnectionsAging(in)
	for _, uri := range []string{"/keep", "/order", "/linger", "/"} {
		if got := ask(t, in, request("POST", uri, "")); got != "ok" {
			t.Errorf("%s gave %q", uri, got)
		}
	}
}
