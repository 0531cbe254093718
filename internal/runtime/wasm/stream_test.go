package wasm_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/exchange/exchangetest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func openStream(t *testing.T, in runtime.Instance, uri string) *exchangetest.Response {
	t.Helper()
	request := abi.AppendRequest(nil, "GET", uri, "test", nil, nil)
	answer, _, err := in.(runtime.Pipeliner).InvokePipelined(t.Context(), nil, request, patience)
	response, err := exchangetest.Open(answer, err)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(response.Close)
	return response
}

func TestAnswersStream(t *testing.T) {
	t.Parallel()
	inBothWays(t, func(t *testing.T, adjust func(*manifest.Function)) {
		fn, module := wasmtest.Unruly(t)
		fn.Timeout, fn.Concurrency, fn.Sample.Path = patience, 2, "/stream?type=text/event-stream&n=1000000000"
		adjust(&fn)
		s := deployed(t, fn, module, 0)
		in := s.start(t)

		stream := openStream(t, in, "/parts")
		get(t, in, "/go-on?with=seat")
		if got := stream.Take(4); got != "seat" {
			t.Errorf("a flush sent %q", got)
		}
		get(t, in, "/go-on?with=end")
		if got, err := stream.Rest(); got != "end" || err != nil || abi.HTTPHeader(stream.Trailer()).Get("X-Sum") != "7" {
			t.Errorf("the end was %q, %v: %v", got, stream.Trailer(), err)
		}

		if small := openStream(t, in, fmt.Sprint("/bytes?n=", exchange.WholeBytes)); !small.Whole() {
			t.Error("an answer within the default max_body_kb was not whole")
		}
		if got, err := openStream(t, in, "/bytes?n=5000001").Rest(); len(got) != 5_000_001 || err != nil {
			t.Errorf("%d bytes came of a large answer: %v", len(got), err)
		}

		stream = openStream(t, in, "/parts")
		get(t, in, "/go-on?with=panic")
		if _, err := stream.Rest(); !errors.Is(err, runtime.ErrBadResponse) {
			t.Errorf("a panic ended the stream with %v", err)
		}

		stream = openStream(t, in, "/parts")
		get(t, in, "/go-on?with=flood")
		stream.Take(1 << 20)
		var produced int
		scan(t, in, "/produced", &produced)
		if produced > 1<<20+3*exchange.PieceBytes {
			t.Errorf("the handler has written %d bytes to a client that has read 1 MB", produced)
		}
		stream.Close()
		for range 2 * fn.Concurrency { // each has a lane only if those before have left theirs
			openStream(t, in, "/parts").Close()
		}

		stream = openStream(t, in, "/parts")
		in.Kill()
		if _, err := stream.Rest(); !errors.Is(err, runtime.ErrCrashed) {
			t.Errorf("a kill ended the stream with %v", err)
		}

		s.fn.IdleTimeout = 10 * time.Millisecond
		if _, err := openStream(t, s.start(t), "/parts").Rest(); err != runtime.ErrIdle {
			t.Errorf("an idle stream ended with %v", err)
		}
	})
}

func TestSampleMayBeALargeAnswer(t *testing.T) {
	t.Parallel()
	fn, module := wasmtest.Unruly(t)
	fn.Timeout, fn.Sample.Path = patience, "/bytes?n=3000000"
	if _, err := newSubject(t, fn, module).clone(t).Invoke(t.Context(), nil, fn.SampleRequest()); err != nil {
		t.Error(err)
	}
}
