package process_test

import (
	"errors"
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

func nodeReplica(t *testing.T, source string, h2c bool) runtime.Instance {
	fn, artifact := inNode(t, source)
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

func TestAbandonedUploadDoesNotEndANodeServerThatHasAnsweredIt(t *testing.T) {
	t.Parallel()
	in := nodeReplica(t, `let code = '';
require('http2').createServer().on('stream', (stream, head) => {
  if (head[':path'] === '/upload') stream.on('close', () => setImmediate(() => { code = String(stream.rstCode) }));
  stream.resume().respond();
  stream.end(code);
}).listen(8080)`, true)
	upload, _ := uploading("/upload", "half", 100)
	open(t, in, upload).Close()
	awaitAnswer(t, in, "/", "8") // CANCEL
}

func TestNodeServerInH2CSeesNoEndOfAnUploadThatWasCut(t *testing.T) {
	const keep = `const ended = []; let closed = 0;
function keep(body, path) {
  if (path === '/whole' || path === '/cut') body.resume().on('end', () => ended.push(path)).on('close', () => setImmediate(() => closed++));
}
const tally = () => closed + ' closed, and ended: ' + ended;
require('http2').createServer()`
	for api, handler := range map[string]string{
		"stream":  `(stream, head) => { keep(stream, head[':path']); stream.respond(); stream.end(tally()) }`,
		"request": `(request, response) => { keep(request, request.url); response.end(tally()) }`,
	} {
		t.Run(api, func(t *testing.T) {
			t.Parallel()
			in := nodeReplica(t, keep+".on('"+api+"', "+handler+").listen(8080)", true)
			ask(t, in, request("POST", "/whole", "all of it"))
			upload, _ := uploading("/cut", "half", 100)
			open(t, in, upload).Close()
			awaitAnswer(t, in, "/", "2 closed, and ended: /whole")
		})
	}
}

func TestNodeServerReadsOnAfterItsAnswer(t *testing.T) {
	t.Parallel()
	const server = `let size = 0;
require('http').createServer((request, response) => {
  if (request.url !== '/upload') return response.end(String(size));
  request.once('data', () => response.end()).on('data', (piece) => {
    size += piece.length;
    request.pause();
    setTimeout(() => request.resume(), 5);
  });
}).listen(8080)`
	for name, c := range map[string]struct {
		before, text string
		first, whole bool
	}{
		"with a title":           {before: "process.title = 'shop';"},
		"as its first request":   {first: true},
		"that looks like HTTP":   {text: "GET / HTTP/1.1\n", whole: true},
		"that looks like a verb": {text: "GET", whole: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			in, body := nodeReplica(t, c.before+server, false), c.text+strings.Repeat("x", 900_000)
			if !c.first {
				ask(t, in, request("GET", "/", ""))
			}
			upload, rest := uploading("/upload", body[:1], int64(len(body)))
			defer rest.Close()
			go func() {
				io.WriteString(rest.Writer, body[1:])
				rest.Writer.Close()
			}()
			if c.whole {
				upload = exchange.Request{Head: request("POST", "/upload", body)}
			}
			if _, err := open(t, in, upload).Rest(); err != nil {
				t.Fatal(err)
			}
			awaitAnswer(t, in, "/", strconv.Itoa(len(body)))
		})
	}
}

func TestDirectRequestForEndlessEventsCostsNoInstance(t *testing.T) {
	t.Parallel()
	for module, protocol := range map[string]string{"http": "", "http2": manifest.ProtocolH2C} {
		t.Run(module, func(t *testing.T) {
			t.Parallel()
			fn, artifact := inNode(t, `require('`+module+`').createServer((request, response) =>
  request.url === '/events' ? response.writeHead(200, {'Content-Type': 'text/event-stream'}).write(':\n\n') : response.end('ok')).listen(8080)`)
			fn.Protocol, fn.Deadline, fn.Timeout = protocol, time.Second, 5*time.Second
			s := packaged(t, fn, artifact)
			in := s.replica(s.whole())
			if _, err := in.Invoke(t.Context(), nil, request("GET", "/events", "")); !errors.Is(err, runtime.ErrBadResponse) {
				t.Errorf("got %v", err)
			}
			awaitAnswer(t, in, "/", "ok")
		})
	}
}

func TestBodyThatIsNeverReadDoesNotKeepAnH2CServerFromEnding(t *testing.T) {
	t.Parallel()
	fn, artifact := inNode(t, `const server = require('http2').createServer((request, response) => {
  if (request.url !== '/upload') return response.end();
  request.stream.once('data', () => { request.stream.pause(); setTimeout(() => response.end(), 100) });
}).listen(8080);
setInterval(() => {}, 1000);
process.on('SIGTERM', () => server.close(() => process.exit()))`)
	fn.Protocol, fn.Grace = manifest.ProtocolH2C, 10*time.Second
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	if _, err := open(t, in, exchange.Request{Head: request("POST", "/upload", strings.Repeat("x", 60_000))}).Rest(); err != nil {
		t.Fatal(err)
	}
	in.Stop()
	<-in.Gone()
	if why := in.(interface{ CutOff() string }).CutOff(); why != "" {
		t.Error(why)
	}
}
