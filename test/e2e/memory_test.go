package e2e

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestOneRequestCannotPassTheNodesMemoryLimit(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	up, _ := sh.up(1, 2, "--memory-limit-mb", "512")
	_, module := wasmtest.Unruly(t)
	sh.run("deploy", sh.function("name: greedy\nclone: true\nmodule: module.wasm\ndeadline: 30s\ntimeout: 2m\n", module))
	for _, c := range []struct {
		path string
		want int
	}{
		{"/report?kb=150000", http.StatusOK}, // far past its budget, but the node has room
		{"/hoard?kb=1500000", http.StatusBadGateway},
		{"/", http.StatusOK},
	} {
		if response, body := clustertest.Get(t, up.Gateways[0]+"/function/greedy"+c.path); response.StatusCode != c.want {
			t.Errorf("%s: status %d, want %d: %s", c.path, response.StatusCode, c.want, body)
		}
	}
	mustContain(t, sh.run("events"), "raise --memory-limit-mb")
}

func TestACostlyModuleHoldsUpNoOtherDeploy(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 2)
	checkout := sh.smallCheckout("checkout", 1)
	sh.run("deploy", checkout) // so that it needs no compiling below

	costly := sh.command("deploy", sh.function("name: costly\nclone: true\nmodule: module.wasm\n", wasmtest.CostlyToCompile(t)))
	said, err := costly.StderrPipe()
	must(t, err)
	must(t, costly.Start())
	defer costly.Wait()
	steps := bufio.NewReader(said)
	for step := ""; !strings.Contains(step, "compiling"); {
		step, err = steps.ReadString('\n')
		must(t, err)
	}
	if _, steps := sh.exits(0, "deploy", checkout); strings.Contains(steps, "waiting for another deploy") {
		t.Error(steps)
	}
	rest, _ := io.ReadAll(steps)
	mustContain(t, string(rest), "the compiler needed over")
}
