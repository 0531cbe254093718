package outbound

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// rulesOfACaller has the handler stand in for the gateway. It writes the answer's bytes.
func rulesOfACaller(t *testing.T, handle func(hungUp context.Context, conn *calls.Conn, r *http.Request)) Rules {
	listener := calls.NewListener()
	t.Cleanup(func() { listener.Close() })
	listener.ServeDirect(func(hungUp context.Context, conn *calls.Conn) {
		defer conn.Close()
		if r, err := http.ReadRequest(bufio.NewReader(conn)); err != nil {
			t.Error(err)
		} else {
			handle(hungUp, conn, r)
		}
	})
	fn := manifest.New("checkout")
	fn.Calls, fn.AllowHosts = []string{"pricing"}, []string{"*.internal"}
	return Rules{AllowHosts: fn.ReachableHosts(), MaxBodyBytes: 1000, Caller: listener.NewCaller(fn)}
}

func TestACallEndsAsItWouldThroughATransport(t *testing.T) {
	const ok = "HTTP/1.1 200 OK\r\n"
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	zip.Write([]byte("plain text"))
	zip.Close()
	for what, c := range map[string]struct {
		answer, want string
		hangsUp      bool
	}{
		"a whole answer":   {ok + "Content-Length: 5\r\n\r\nprice", "price <nil>", false},
		"an interim one":   {"HTTP/1.1 103 Early Hints\r\n\r\n" + ok + "Transfer-Encoding: chunked\r\n\r\n5\r\nprice\r\n0\r\n\r\n", "price <nil>", false},
		"a compressed one": {fmt.Sprint(ok, "Content-Encoding: gzip\r\nContent-Length: ", zipped.Len(), "\r\n\r\n", &zipped), "plain text <nil>", false},
		"a large one":      {ok + "Content-Length: 9000\r\n\r\n" + strings.Repeat("x", 9000), "max_body_kb", true},
		"a long header":    {ok + "A: " + strings.Repeat("x", maxHeaderBytes) + "\r\n\r\n", "too long", true},
		"a part of one":    {ok + "Content-Length: 5\r\n\r\npri", "deadline exceeded", true},
		"none":             {"", "deadline exceeded", true},
	} {
		synctest.Test(t, func(t *testing.T) {
			hungUpOn := make(chan bool)
			rules := rulesOfACaller(t, func(hungUp context.Context, conn *calls.Conn, _ *http.Request) {
				io.WriteString(conn, c.answer)
				time.Sleep(time.Minute)
				hungUpOn <- hungUp.Err() != nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			answer, err := NewPool().Do(ctx, rules, abi.AppendRequest(nil, http.MethodGet, "http://pricing.forktree.internal/", "", nil, nil))
			if got, hungUp := fmt.Sprintf("%s %v", answer, err), <-hungUpOn; !strings.Contains(got, c.want) || hungUp != c.hangsUp {
				t.Errorf("%s: got %.200q, and the callee was hung up on: %t", what, got, hungUp)
			}
		})
	}
}

func TestSpellingsOfAFunctionsAddress(t *testing.T) {
	pool := NewPool()
	defer pool.Close()
	rules := rulesOfACaller(t, func(_ context.Context, conn *calls.Conn, _ *http.Request) {
		fmt.Fprint(conn, "HTTP/1.1 200 OK\r\n\r\nreached ", conn.Callee)
	})
	for address, want := range map[string]string{
		"http://pricing.forktree.internal/":      "reached pricing",
		"http://Pricing.Forktree.Internal.:80/":  "reached pricing",
		"http://pricing.forktree.internal:8080/": "with no port",
		"https://pricing.forktree.internal/":     "at http://pricing.forktree.internal/",
		"http://ledger.forktree.internal/":       "add it to calls",
	} {
		answer, err := pool.Do(t.Context(), rules, abi.AppendRequest(nil, http.MethodGet, address, "", nil, nil))
		if got := fmt.Sprintf("%s %v", answer, err); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", address, got, want)
		}
	}
}
