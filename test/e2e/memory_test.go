package e2e

import (
	"net/http"
	"testing"

	"github.com/forktree/forktree/internal/clustertest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestOneRequestCannotPassTheNodesMemoryLimit(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	up, _ := sh.up(1, 2, "--memory-limit-mb", "512")
	_, module := wasmtest.Unruly(t)
	sh.run("deploy", sh.function("name: greedy\nmodule: module.wasm\ndeadline: 30s\ntimeout: 2m\n", module))
	for _, c := range []struct {
		path string
		want int
	}{
		{"/garbage?kb=150000", http.StatusOK}, // far past its budget, but the node has room
		{"/garbage?kb=1900000", http.StatusBadGateway},
		{"/", http.StatusOK},
	} {
		if response, body := clustertest.Get(t, up.Gateways[0]+"/function/greedy"+c.path); response.StatusCode != c.want {
			t.Errorf("%s: status %d, want %d: %s", c.path, response.StatusCode, c.want, body)
		}
	}
	mustContain(t, sh.run("events"), "raise --memory-limit-mb")
}
