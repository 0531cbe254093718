package e2e

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// TestCommands follows one cluster from up to down.
func TestCommands(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	up, cluster := sh.up(2, 2, "--room", "4")
	if len(up.Gateways) != 4 {
		t.Fatalf("gateways = %v; want 4", up.Gateways)
	}
	sh.fails("already up", "up", "--detach")

	var published struct {
		Snapshot string
		StoredOn []string `json:"stored_on"`
	}
	sh.json(&published, "deploy", filepath.Join(clustertest.Root(t), "examples/checkout"), "--env", "HEAP_MB=16")
	copies := clustertest.SoundCopies(cluster, published.Snapshot)
	if !slices.Equal(copies, published.StoredOn) || len(copies) != 2 || cluster.Node(copies[0]).Site == cluster.Node(copies[1]).Site {
		t.Fatalf("said to be stored on %v, and found on %v; want the same two nodes, in two sites", published.StoredOn, copies)
	}

	t.Run("invoke", func(t *testing.T) { testInvoke(sh.in(t)) })
	t.Run("curl", func(t *testing.T) { testCurl(t, up.Gateways, published.Snapshot) })
	t.Run("bad input changes nothing", func(t *testing.T) { testBadInput(sh.in(t), published.Snapshot) })
	t.Run("token", func(t *testing.T) { testToken(sh.in(t), cluster, up.Dashboard) })
	t.Run("files are private", func(t *testing.T) { testPrivateFiles(t, sh.home()) })
	t.Run("status", func(t *testing.T) { mustContain(t, sh.in(t).run("status"), "s1-n1", "checkout", "etcd leader") })

	groups := processGroups(cluster)
	if err := cluster.Nodes[3].Pause(); err != nil {
		t.Fatal(err)
	}
	if !t.Failed() {
		sh.run("down")
		sh.mustBeClean(groups)
		sh.run("down")
		sh.fails("forktree up", "tree", "checkout")
	}
}

func testInvoke(sh *shell) {
	var sample, own order
	decode(sh.t, sh.run("invoke", "checkout"), &sample)
	decode(sh.t, sh.run("invoke", "checkout", "--node", "s1-n1", "--data", `{"key": 7}`), &own)
	if sample.Key != 42 || own.Key != 7 || sample.Order == own.Order {
		sh.t.Errorf("got %+v for the sample, and %+v for key 7", sample, own)
	}
	sh.fails("400", "invoke", "checkout", "not JSON")
	sh.fails("no function is named", "invoke", "absent")
}

func testCurl(t *testing.T, gateways []string, snapshot string) {
	curl := testenv.Tool(t, "curl")
	for _, gateway := range gateways {
		// curl retries a 429, as its Retry-After asks.
		out, err := exec.Command(curl, "--noproxy", "*", "-sSi", "--retry", "20", gateway+"/function/checkout/?key=7").CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		mustContain(t, string(out), "200 OK", "Forktree-Request-Id: ", "Forktree-Instance: ", "Forktree-Snapshot: "+snapshot, `"key":7`)
	}
}

func testBadInput(sh *shell, snapshot string) {
	const good = "name: checkout\nclone: true\nmodule: module.wasm\n"
	sh.fails("forktree.yaml:4", "deploy", sh.function(good+"quota: many\n", nil))
	sh.fails("forktree.yaml:4", "deploy", sh.function(good+"qouta: 3\n", nil))
	sh.fails("WebAssembly", "deploy", sh.function(good, []byte("#!/bin/sh\n")))
	sh.fails("export", "deploy", sh.function(good, []byte("\x00asm\x01\x00\x00\x00")))
	sh.fails("HEAP_MB", "deploy", sh.smallCheckout("checkout", 4), "--env", "HEAP_MB=lots")
	sh.fails("no function is named", "scale", "absent", "1")
	sh.fails("no node is named", "scale", "checkout", "1", "--nodes", "absent")
	sh.fails("stop it first", "node", "remove", "s1-n1")
	sh.exits(2, "scale", "checkout", "1", "--mode", "eager")
	sh.exits(2, "scale", "checkout")
	sh.exits(2, "frobnicate")

	var status struct {
		Functions []struct{ Snapshot, Generation string }
	}
	sh.json(&status, "status")
	if len(status.Functions) != 1 || status.Functions[0].Snapshot != snapshot || status.Functions[0].Generation != "1" {
		sh.t.Errorf("functions = %+v; want only the first deploy", status.Functions)
	}
}

func testToken(sh *shell, cluster *local.Cluster, dashboard string) {
	t, control := sh.t, cluster.Nodes[0].ControlURL()
	jar, _ := cookiejar.New(nil)
	browser := http.Client{Jar: jar}
	get := func(url string, want int) string {
		t.Helper()
		response, err := browser.Get(url)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		if response.StatusCode != want {
			t.Errorf("GET %s: %s; want %d", url, response.Status, want)
		}
		return string(body)
	}
	for _, path := range []string{"/", "/?token=wrong", "/dashboard/status", "/debug/pprof/", "/forktree.v1.FleetService/Members"} {
		get(control+path, http.StatusUnauthorized)
	}
	mustContain(t, get(dashboard, http.StatusOK), "Fork tree")
	mustContain(t, get(control+"/dashboard/status", http.StatusOK), "s1-n1")
	get(control+"/debug/pprof/", http.StatusUnauthorized)

	token := strings.TrimSpace(sh.run("token", "api"))
	remote := newShell(t)
	remote.env = []string{"FORKTREE_API_TOKEN=" + cluster.JoinToken()}
	remote.fails("refused the API token", "login", control)
	remote.env = []string{"FORKTREE_API_TOKEN=" + token}
	remote.run("login", "http://127.0.0.1:1", control)
	remote.env = nil
	remote.run("tree", "checkout")
}

func testPrivateFiles(t *testing.T, home string) {
	err := filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type()&fs.ModeSocket != 0 {
			return err
		}
		if info, err := entry.Info(); err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return nil
	})
	if err != nil && !os.IsNotExist(err) {
		t.Error(err)
	}
}

func TestScale(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(2, 2, "--room", "4", noStandby)
	// Twelve instances need three nodes, and only two store the snapshot.
	for version, mode := range []string{"lazy", "full"} {
		t.Run(mode, func(t *testing.T) {
			testenv.Need(t, mode != "lazy" || image.LazySupported() == nil, "userfaultfd")
			sh := sh.in(t)
			sh.run("deploy", sh.smallCheckout(mode, 12), "--env", "DATA_VERSION="+strconv.Itoa(version))
			sh.run("scale", mode, "12", "--mode", mode)
			checkTree(sh, mode, 12, mode)

			sh.run("scale", mode, "0")
			// With no wait for the takeover, which would hide a quota that came late.
			sh.run("deploy", sh.smallCheckout(mode, 1), "--env", "DATA_VERSION="+strconv.Itoa(version), "--wait", "0")
			if left := sh.tree(mode); len(left) > 1 {
				t.Errorf("%d instances are left after the quota was lowered to 1", len(left))
			}
		})
	}
	t.Run("above the quota", func(t *testing.T) {
		sh := sh.in(t)
		sh.run("deploy", sh.smallCheckout("capped", 3))
		stdout, stderr := sh.exits(1, "scale", "capped", "5")
		mustContain(t, stdout, "3 of 5")
		mustContain(t, stderr, "2 short", "quota")
		if instances := sh.tree("capped"); len(instances) != 3 {
			t.Errorf("%d instances; want the quota, 3", len(instances))
		}
	})
}

func checkTree(sh *shell, function string, total int, mode string) {
	t, instances := sh.t, sh.tree(function)
	if len(instances) != total {
		t.Errorf("%d instances; want %d", len(instances), total)
	}
	var forked *instance
	for _, i := range instances {
		switch {
		case i.ID == "" || i.Site == "" || len(i.Snapshot) != 64 || i.ParentNode == "":
			t.Errorf("%+v lacks something", i)
		case i.Mode == mode && i.ParentNode != i.Node:
			forked = &i
		case i.Mode != "local":
			t.Errorf("%+v is neither a local fork nor a %s one from another node", i, mode)
		}
	}
	if forked == nil {
		t.Fatalf("no %s fork in %+v", mode, instances)
	}
	mustContain(t, sh.run("tree", function), "─ "+forked.Node, mode+" fork")
	mustContain(t, sh.run("explain", forked.ID), "goes to "+forked.Node, "requests saved")
}
