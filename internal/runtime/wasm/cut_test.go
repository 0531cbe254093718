package wasm_test

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestStreamTellsOfItsHandlersEndThoughItIsAskedBeforeTheCut(t *testing.T) {
	t.Parallel()
	fn, module := wasmtest.Unruly(t)
	fn.Timeout = patience
	in := newSubject(t, fn, module).clone(t)
	answer, _, err := in.(runtime.Pipeliner).InvokePipelined(t.Context(), nil, abi.AppendRequest(nil, "GET", "/parts", "test", nil, nil), patience)
	if err != nil {
		t.Fatal(err)
	}
	over := answer.Body.(runtime.HandledBody).Over()
	answer.Body.Close()
	select {
	case <-over:
	case <-time.After(patience):
		t.Error("its lane never came free")
	}
}

func TestDirectRequestGetsAllOfAnEventStream(t *testing.T) {
	t.Parallel()
	fn, module := wasmtest.Unruly(t)
	fn.Timeout = patience
	in := newSubject(t, fn, module).clone(t)
	const uri = "/stream?type=text/event-stream&n=3"
	want, err := openStream(t, in, uri).Rest()
	if got := get(t, in, uri); got != want || want == "" || err != nil {
		t.Errorf("got %q of %q: %v", got, want, err)
	}
}
