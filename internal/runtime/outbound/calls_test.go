package outbound

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// rulesOfACaller has the handler stand in for the gateway.
func rulesOfACaller(t *testing.T, answer func(*calls.Direct) abi.Response) Rules {
	listener := calls.NewListener()
	t.Cleanup(func() { listener.Close() })
	listener.ServeDirect(func(_ context.Context, call *calls.Direct) (abi.Response, error) {
		r := answer(call)
		return r, call.Take(len(r.Body))
	})
	fn := manifest.New("checkout")
	fn.Calls, fn.AllowHosts = []string{"pricing"}, []string{"*.internal"}
	return Rules{AllowHosts: fn.ReachableHosts(), MaxBodyBytes: 1000, Caller: listener.NewCaller(fn)}
}

func callPricing(ctx context.Context, rules Rules, header http.Header) string {
	answer, err := NewPool().Do(ctx, rules, abi.AppendRequest(nil, http.MethodPost, "http://pricing.forktree.internal/a?b", "", header, []byte("order")))
	return fmt.Sprintf("%s %v", answer, err)
}

func zipped(text string) abi.Response {
	var body bytes.Buffer
	zip := gzip.NewWriter(&body)
	zip.Write([]byte(text))
	zip.Close()
	return abi.Response{Status: http.StatusOK, Header: []abi.Field{{Name: "Content-Encoding", Value: "gzip"}}, Body: body.Bytes()}
}

func TestACallEndsAsItWouldThroughATransport(t *testing.T) {
	long := []abi.Field{{Name: "A", Value: strings.Repeat("x", maxHeaderBytes)}}
	for what, c := range map[string]struct {
		header http.Header
		answer abi.Response
		want   string
	}{
		"a whole answer":       {nil, abi.Response{Status: http.StatusOK, Body: []byte("price")}, "price <nil>"},
		"a compressed one":     {nil, zipped("plain text"), "plain text <nil>"},
		"one asked to be so":   {http.Header{"Accept-Encoding": {"gzip"}}, zipped("plain text"), "Content-Encoding"},
		"a large one":          {nil, abi.Response{Status: http.StatusOK, Body: make([]byte, 1001)}, "max_body_kb"},
		"one that grows large": {nil, zipped(strings.Repeat("x", 1001)), "max_body_kb"},
		"a long header":        {nil, abi.Response{Status: http.StatusOK, Header: long}, "header is over"},
		"a field of two lines": {http.Header{"A": {"1\r\nB: 2"}}, abi.Response{}, "invalid header field"},
	} {
		if got := callPricing(t.Context(), rulesOfACaller(t, func(*calls.Direct) abi.Response { return c.answer }), c.header); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %.200q, want %q", what, got, c.want)
		}
	}
}

func TestACallThatIsGivenUpReturnsAtOnceAndHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rules := rulesOfACaller(t, func(*calls.Direct) abi.Response {
			time.Sleep(time.Minute)
			return abi.Response{Status: http.StatusOK, Body: []byte("late")}
		})
		rules.Hold = func(bytes int) error {
			t.Errorf("%d bytes are held", bytes)
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		if got := callPricing(ctx, rules, nil); !strings.Contains(got, "deadline exceeded") || time.Since(began) != time.Second {
			t.Errorf("got %q after %v", got, time.Since(began))
		}
		time.Sleep(time.Hour)
	})
}

func TestSpellingsOfAFunctionsAddress(t *testing.T) {
	pool := NewPool()
	defer pool.Close()
	rules := rulesOfACaller(t, func(call *calls.Direct) abi.Response {
		return abi.Response{Status: http.StatusOK, Body: []byte("reached " + call.Callee)}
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
