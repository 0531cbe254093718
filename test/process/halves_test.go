package process_test

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

//go:embed testdata/witness.js
var witnessSource string

// The witness reads slowly at 400 KB a second, so it needs half as long again as its timeout for a large body.
const witnessTimeout, wholeBody, largeBody = 5 * time.Second, 900_000, 3_000_000

// A way leads from a client to a witness.
type way struct {
	gateway, function string
	http2             bool
}

// An errand is one request on a way.
type errand struct {
	way
	*testing.T
	id, sum string
	conn    *net.TCPConn // in HTTP/1.1
	in      *bufio.Reader

	lateTrailer http.Header // is added once the head has been written
}

// A trailingBody adds to a request's trailer as it ends.
type trailingBody struct {
	io.ReadCloser
	trailer, more http.Header
}

func (b trailingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		maps.Copy(b.trailer, b.more)
	}
	return n, err
}

func (e *errand) request(path string, size int) *http.Request {
	body := make([]byte, size)
	rand.Read(body)
	e.id, e.sum = rand.Text(), fmt.Sprintf("%x", sha256.Sum256(body))
	r, _ := http.NewRequestWithContext(e.Context(), "POST", e.gateway+"/function/"+e.function+path+"&id="+e.id, bytes.NewReader(body))
	return r
}

// send sends all of a request, whatever the answer is, and again for as long as there is no room for it.
func (e *errand) send(r *http.Request) (answer *http.Response) {
	clustertest.Eventually(e, func() (err error) {
		r := r.Clone(e.Context())
		r.Body, _ = r.GetBody()
		if e.lateTrailer != nil {
			r.Trailer = http.Header{}
			r.Body = trailingBody{r.Body, r.Trailer, e.lateTrailer}
		}
		if answer, err = e.roundTrip(r); err != nil {
			e.Fatal(err)
		}
		if answer.StatusCode == http.StatusTooManyRequests {
			answer.Body.Close()
			return fmt.Errorf("%s got 429", r.URL)
		}
		return nil
	})
	return answer
}

func (e *errand) roundTrip(r *http.Request) (*http.Response, error) {
	if e.http2 {
		client := &http.Transport{Protocols: new(http.Protocols)}
		client.Protocols.SetUnencryptedHTTP2(true)
		e.Cleanup(client.CloseIdleConnections)
		return (&http.Client{Transport: client, Timeout: 2 * time.Minute}).Do(r)
	}
	conn, err := net.Dial("tcp", r.URL.Host)
	if err != nil {
		return nil, err
	}
	e.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(2 * time.Minute))
	go r.Write(conn)
	e.conn, e.in = conn.(*net.TCPConn), bufio.NewReader(conn)
	return http.ReadResponse(e.in, nil)
}

func (e *errand) expect(r *http.Request, status int, inBody string) *http.Response {
	answer := e.send(r)
	if got, err := io.ReadAll(answer.Body); err != nil || answer.StatusCode != status || !strings.Contains(string(got), inBody) {
		e.Fatalf("got %s %.200q, %v; want %d %q", answer.Status, got, err, status, inBody)
	}
	return answer
}

// expectOneWholeRun asks the witness.
func (e *errand) expectOneWholeRun() {
	var notes []byte
	clustertest.Eventually(e, func() error {
		_, notes = clustertest.Get(e, e.gateway+"/function/"+e.function+"/notes?id="+e.id)
		if !bytes.HasPrefix(notes, []byte("ran ")) {
			return fmt.Errorf("the witness says %q", notes)
		}
		return nil
	})
	if string(notes) != "ran "+e.sum {
		e.Errorf("the witness says %.200q of a body whose hash is %s", notes, e.sum)
	}
}

var errands = map[string]func(e *errand){
	"an upload": func(e *errand) {
		r := e.request("/?", largeBody)
		e.expect(r, 200, e.sum)
	},
	"an upload that is read slowly":      func(e *errand) { e.expect(e.request("/slowly?", largeBody), 200, "") },
	"an early answer to an upload":       func(e *errand) { e.expect(e.request("/early?status=202", 4*largeBody), 202, "") },
	"an early answer with no body":       func(e *errand) { e.expect(e.request("/early?status=204", 4*largeBody), 204, "") },
	"an early answer to a whole request": func(e *errand) { e.expect(e.request("/early?status=202", wholeBody), 202, "") },
	"a reset":                            func(e *errand) { e.expect(e.request("/reset?", 10), 502, `"may_have_run":true`) },
	"a reset of an upload":               func(e *errand) { e.expect(e.request("/reset?", largeBody), 502, `"may_have_run":true`) },
	"a 304 that states a length":         func(e *errand) { e.expect(e.request("/unchanged?", 0), 304, "") },
	"an early head of a failure": func(e *errand) {
		e.http2 = false // in which package http stops sending
		r := e.request("/head-first?status=409", largeBody)
		e.expect(r, 409, e.sum)
	},
	"half an answer": func(e *errand) {
		answer := e.send(e.request("/half?", 0))
		if _, err := io.ReadAll(answer.Body); err == nil && answer.StatusCode != 502 {
			e.Errorf("it ended cleanly, with %s", answer.Status)
		}
	},
	"trailers": func(e *errand) {
		r := e.request("/trailers?", 10)
		r.ContentLength, r.Trailer = -1, http.Header{"X-Sum": {"42"}}
		if got := e.expect(r, 200, "X-Sum "+e.sum).Trailer; got.Get("X-Sum") != "42" {
			e.Errorf("%v came back", got)
		}
	},
	"trailers that were not announced": func(e *errand) {
		r := e.request("/trailers?", 10)
		r.ContentLength, e.lateTrailer = -1, http.Header{"X-Sum": {"42"}}
		if got := e.expect(r, 200, "undefined "+e.sum).Trailer; got.Get("X-Sum") != "42" {
			e.Errorf("%v came back", got)
		}
	},
	"a WebSocket that the server ends first": func(e *errand) {
		e.http2, e.function = false, "http"
		r, rest := e.request("/?", 0), make([]byte, largeBody)
		r.Method, r.Header = "GET", http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
		e.expect(r, 101, "")
		if got, err := io.ReadAll(e.in); string(got) != "bye" || err != nil {
			e.Errorf("got %q, %v", got, err)
		}
		e.conn.Write(rest)
		e.conn.CloseWrite()
		e.sum = fmt.Sprintf("%x", sha256.Sum256(rest))
	},
}

func TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay(t *testing.T) {
	t.Parallel()
	processtest.Need(t, "shop-node")
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	var ways []way
	for _, module := range []string{"http", "http2"} {
		fn, artifact := processtest.Unruly(t)
		fn.Name, fn.Command, fn.Env["MODULE"], fn.Clone = module, []string{"node", "-e", witnessSource}, module, manifest.Cloning{}
		fn.Quota, fn.Concurrency, fn.Deadline, fn.Timeout = 1, 64, time.Second, witnessTimeout // so one gateway forwards
		if module == "http2" {
			fn.Protocol = manifest.ProtocolH2C
		}
		clustertest.Deploy(t, cluster, fn, artifact)
		for _, gateway := range cluster.Gateways() {
			ways = append(ways, way{gateway, module, false}, way{gateway, module, true})
		}
	}
	for name, run := range errands {
		var running sync.WaitGroup
		for i, w := range ways {
			running.Go(func() {
				t.Run(fmt.Sprintf("%s, to %s by gateway %d, in HTTP/2: %v", name, w.function, i/2%2, w.http2), func(t *testing.T) {
					e := &errand{way: w, T: t}
					run(e)
					e.expectOneWholeRun()
				})
			})
		}
		running.Wait()
	}
}
