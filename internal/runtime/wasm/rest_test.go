package wasm_test

import (
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestAnInstanceRestsOnlyToBeReborn(t *testing.T) {
	instance := unruly(t).clone(t)
	restsAfter := func(uri string) <-chan struct{} {
		if _, err := wasmtest.Get(instance, uri); err != nil {
			t.Fatal(err)
		}
		return instance.(runtime.Recoverer).Recovering()
	}
	if restsAfter("/") != nil {
		t.Fatal("a fresh instance rests")
	}
	rested := restsAfter("/garbage?kb=100000")
	if rested == nil {
		t.Fatal("an instance past its dirty budget does not rest")
	}
	<-rested
	if restsAfter("/") != nil {
		t.Fatal("a reborn instance still rests")
	}
}
