package process_test

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

func TestExchangeEndsOnceItsServerWantsNoMoreOfIt(t *testing.T) {
	t.Parallel()
	for _, module := range []string{"http", "http2"} {
		fn, artifact := inNode(t, `require('`+module+`').createServer((request, answer) => {
  if (request.url !== '/refuse') return answer.end();
  request.once('data', () => { request.pause(); answer.writeHead(413).end(); });
}).on('upgrade', (_, socket) =>
  socket.write('HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n', () => socket.destroy())).listen(8080);`)
		upload, rest := uploading("/refuse", "a", exchange.UnknownLength)
		go rest.Writer.Write(make([]byte, 30<<20))
		other, _ := webSocket("/")
		if module == "http2" {
			fn.Protocol, other = manifest.ProtocolH2C, exchange.Request{Head: request("POST", "/refuse", string(make([]byte, 900_000)))}
		}
		s := packaged(t, fn, artifact)
		in := s.replica(s.whole())
		for i, asked := range []exchange.Request{upload, other} {
			answer := open(t, in, asked)
			late := time.AfterFunc(fn.Timeout/2, answer.Close)
			if _, err := answer.Rest(); !late.Stop() {
				t.Errorf("request %d to %s stayed open after %d: %v", i, module, answer.Status, err)
			}
		}
	}
}
