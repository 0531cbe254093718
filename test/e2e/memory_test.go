package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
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

func TestNodeKeepsNothingOfADeletedFunctionsImage(t *testing.T) {
	t.Parallel()
	const names, mostKBEach = 4, 400 // the tables of one image take 1,200
	sh := newShell(t)
	_, cluster := sh.up(1, 2)
	_, module := wasmtest.Checkout(t, 128)
	preview := sh.function("name: preview\nclone: true\nmodule: module.wasm\nenv: {HEAP_MB: 128}\n", module)
	try := func(name string) {
		sh.run("deploy", preview, "--name", name)
		sh.run("scale", name, "2", "--nodes", cluster.Nodes[0].Name)
		time.Sleep(2 * pool.MeasureEvery)
		sh.run("delete", name)
	}
	liveKB := func() (kb int) {
		request, _ := http.NewRequest(http.MethodGet, "http://"+cluster.Nodes[0].ControlAddr+"/debug/pprof/heap?debug=1&gc=1", nil)
		request.Header.Set("Authorization", "Bearer "+cluster.APIToken())
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		profile, err := io.ReadAll(response.Body)
		must(t, err)
		_, figures, _ := strings.Cut(string(profile), "# HeapAlloc = ")
		_, err = fmt.Sscan(figures, &kb)
		must(t, err)
		return kb >> 10
	}
	try("first")
	before := min(liveKB(), liveKB(), liveKB()) // pools empty only after two collections
	for i := range names {
		try(fmt.Sprint("preview-", i))
	}
	clustertest.Eventually(t, func() error {
		if each := (liveKB() - before) / names; each > mostKBEach {
			return fmt.Errorf("the node keeps %d KB for each deleted function", each)
		}
		return nil
	})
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
