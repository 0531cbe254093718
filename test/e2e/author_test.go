package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var curiousModule struct {
	sync.Once
	bytes []byte
	err   error
}

// curious writes the folder of the function in testdata/curious.
func (sh *shell) curious(settings string) string {
	m := &curiousModule
	m.Do(func() { m.bytes, m.err = wasm.Build(sh.t.Context(), "testdata/curious", manifest.New("curious")) })
	must(sh.t, m.err)
	clone := "clone: true\n"
	if strings.Contains(settings, "databases: [db]") {
		clone = "clone: {warmup_hosts: [db], max_age: never}\n"
	}
	return sh.function(clone+"name: curious\nmodule: module.wasm\ndeadline: 5s\n"+settings, m.bytes)
}

// askCurious returns the status and the body, and asks again only after a 429.
func askCurious(t *testing.T, node *local.Node, path, q, then string) (int, string) {
	t.Helper()
	response, body := clustertest.Get(t, node.GatewayURL()+"/function/curious"+path+"?"+url.Values{"q": {q}, "then": {then}}.Encode())
	return response.StatusCode, string(body)
}

// follow runs a command until the test ends. await waits for a line with the
// text in it, and returns all the lines so far.
func (sh *shell) follow(args ...string) (await func(text string) string) {
	cmd := sh.command(args...)
	stdout, err := cmd.StdoutPipe()
	must(sh.t, err)
	must(sh.t, cmd.Start())
	sh.t.Cleanup(func() {
		cmd.Process.Signal(os.Interrupt)
		io.Copy(io.Discard, stdout)
		if err := cmd.Wait(); err != nil {
			sh.t.Errorf("following should end well on an interrupt: %v", err)
		}
	})
	lines, seen := bufio.NewScanner(stdout), ""
	return func(text string) string {
		sh.t.Helper()
		defer time.AfterFunc(90*time.Second, func() { cmd.Process.Kill() }).Stop()
		for !strings.Contains(seen, text) {
			if !lines.Scan() {
				sh.t.Fatalf("no %q in:\n%s", text, seen)
			}
			seen += lines.Text() + "\n"
		}
		return seen
	}
}

func TestNewProjectBuildsAnywhereWithNoNetwork(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.env = []string{"GOPROXY=off", "GOFLAGS="}
	sh.exits(2, "new", "Not A Name")
	sh.run("new", "a folder", "--name", "no") // which YAML would take for false
	sh.fails("not empty", "new", "a folder", "--name", "again")
	sh.fails("not a copy of the SDK", "new", "--update-sdk", ".")
	must(t, os.Remove(filepath.Join(sh.dir, "a folder/third_party/forktree/sdk/sdk.go")))
	sh.run("new", "--update-sdk", "a folder")
	runGo := func(env []string, args ...string) {
		cmd := exec.Command("go", args...)
		cmd.Dir, cmd.Env = filepath.Join(sh.dir, "a folder"), append(os.Environ(), env...)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("go %s: %v\n%s", args[0], err, out)
		}
	}
	const sdk = "github.com/forktree/forktree/sdk"
	runGo(sh.env, "vet", ".", sdk, sdk+"/internal/...")
	runGo(sh.env, "test")
	runGo(sh.env, "mod", "tidy", "-diff")
	// Only the database's package needs a download, which docs/databases.md gives.
	page, err := os.ReadFile(filepath.Join(clustertest.Root(t), "docs/databases.md"))
	must(t, err)
	runGo(nil, "get", string(regexp.MustCompile(`github.com/jackc/pgx/\S+@v[0-9.]+`).Find(page)))
	runGo(sh.env, "vet", sdk+"/...")
	if fn, err := manifest.Load(filepath.Join(sh.dir, "a folder")); err != nil || fn.Name != "no" {
		t.Errorf("the manifest names %q (%v)", fn.Name, err)
	}
}

func TestDoctor(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	var report struct {
		Fit    bool
		Checks []struct{ Name, Verdict, Cure string }
	}
	sh.json(&report, "doctor")
	for _, check := range report.Checks {
		if (check.Verdict == "ok") != (check.Cure == "") || !report.Fit {
			t.Errorf("on a machine that runs these tests: %+v", check)
		}
	}
	sh.mustBeClean(nil)
	stdout, _ := sh.exits(1, "doctor", "--data", "/proc/forktree")
	mustContain(t, stdout, "failure", "--data")
}

func TestListLogsEventsAndCompletion(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	_, cluster := sh.up(2, 2)
	mustContain(t, sh.run("list", "--json"), `{"functions":[]}`)
	for _, command := range []string{"describe", "logs", "events", "delete"} {
		sh.fails("no function is named", command, "curious")
	}
	sh.exits(2, "secret", "sett")
	sh.run("deploy", sh.curious("quota: 4\n"))
	sh.run("scale", "curious", "4", "--nodes", "s0-n0,s0-n1,s1-n0,s1-n1")
	mustContain(t, sh.run("list"), "curious", "/function/curious/")
	mustContain(t, sh.run("describe", "curious"), "4 ready", "on 4 nodes")
	mustContain(t, sh.run("events", "curious", "--kind", "instance-ready", "--node", "s1-n1"), "s1-n1  instance-ready")
	for typed, want := range map[string]string{
		"logs cu": "curious", "node remove s1-": "s1-n0 s1-n1", "explain curious s0": "s0-n0 s0-n1", "scale curious ": "",
		"scale curious 2 --nodes s0-n0,s1-n1": "s0-n0,s1-n1", "invoke --node s0-n1": "s0-n1",
	} {
		choices, _, _ := strings.Cut(sh.run(append([]string{"__complete"}, strings.Split(typed, " ")...)...), ":")
		if got := strings.Join(strings.Fields(choices), " "); got != want {
			t.Errorf("%q completes to %q", typed, got)
		}
	}

	await := sh.follow("logs", "curious", "--follow")
	await("warm-up  warming up")
	for _, node := range cluster.Nodes {
		askCurious(t, node, "/print", "by way of "+node.Name+"\x1b[2J\xff", "")
		await("by way of " + node.Name)
	}
	// The follower's own node dies, and then counts its lines from the beginning.
	clustertest.Restart(t, cluster.Nodes[0])
	sh.run("scale", "curious", "4", "--nodes", "s0-n0,s0-n1,s1-n0,s1-n1")
	askCurious(t, cluster.Nodes[0], "/print", "after the restart", "")
	if seen := await("after the restart"); strings.Count(seen, "by way of") != 4 || strings.Contains(seen, "\x1b") {
		t.Errorf("a line was repeated, or kept its escape:\n%q", seen)
	}

	began := time.Now()
	askCurious(t, cluster.Nodes[1], "/flood", "", "")
	if seen := await("dropped"); float64(strings.Count(seen, "flood")) > 2000*(2+time.Since(began).Seconds()) {
		t.Errorf("%d lines of a flood got through", strings.Count(seen, "flood"))
	}
	var line struct{ Node, Instance, Text string }
	if sh.json(&line, "logs", "curious", "--last", "1"); line.Node == "" || line.Instance == "" {
		t.Errorf("the last line is %+v", line)
	}
}

func TestDelete(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	_, cluster := sh.up(2, 2)
	var first struct{ Snapshot string }
	sh.json(&first, "deploy", sh.curious("quota: 8\n"))
	sh.run("scale", "curious", "8", "--nodes", "s0-n0,s0-n1,s1-n0,s1-n1")
	// One node is frozen with its instances, and another is dead.
	frozen := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(n *local.Node) bool { return !n.Voter })]
	voters := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n *local.Node) bool { return !n.Voter })
	dead, well := voters[2], voters[0]
	must(t, frozen.Pause())
	must(t, dead.Kill())

	await := sh.follow("logs", "curious", "--follow", "--node", well.Name)
	await("")
	var last sync.WaitGroup
	last.Go(func() {
		if status, body := askCurious(t, well, "/sleep", "", ""); body != "awake" {
			t.Errorf("a request under way got %d %s", status, body)
		}
	})
	await("asleep")
	_, warnings := sh.exits(0, "delete", "curious")
	last.Wait()
	mustContain(t, warnings, frozen.Name+" does not answer, and may run up to 2 instances", dead.Name)
	if status, _ := askCurious(t, well, "/print", "", ""); status != http.StatusNotFound || runningClones(cluster, first.Snapshot) != 2 {
		t.Errorf("after the delete: status %d, and %d instances", status, runningClones(cluster, first.Snapshot))
	}
	sh.fails("no function is named", "scale", "curious", "1")

	sh.fails("more than the new quota of 3", "deploy", sh.curious("quota: 3\n"))
	var second struct{ Snapshot string }
	sh.json(&second, "deploy", sh.curious("quota: 5\n"), "--wait", "0")
	defer watchClones(t, cluster, 5, first.Snapshot, second.Snapshot)()
	time.Sleep(time.Second) // in which the former hold would show
	if instances := sh.tree("curious"); len(instances) > 0 {
		t.Errorf("the deleted function's hold started %v", instances)
	}
	sh.fails("4 of the quota's 5 rights are stranded", "scale", "curious", "5")

	// Neither of these has seen the deletion.
	must(t, frozen.Resume())
	clustertest.Restart(t, dead)
	sh.run("scale", "curious", "5")
	clustertest.Eventually(t, func() error {
		if old, now := runningClones(cluster, first.Snapshot), runningClones(cluster, second.Snapshot); old != 0 || now != 5 {
			return fmt.Errorf("%d old instances and %d new", old, now)
		}
		return nil
	})

	// This time a node hears of it only when it starts again.
	must(t, frozen.Kill())
	sh.run("delete", "curious")
	clustertest.Restart(t, frozen)
	clustertest.Eventually(t, func() error { return nothingLeftOf(t, cluster, second.Snapshot) })
	sh.run("delete", "curious") // which waits for the last rights
	sh.run("deploy", sh.curious("quota: 1\n"))
	sh.run("invoke", "curious", "--path", "/print")
}

// runningClones counts processes as the kernel shows them, frozen ones too.
func runningClones(cluster *local.Cluster, snapshots ...string) (count int) {
	for _, pid := range (&shell{dir: cluster.Home()}).processesOf(processGroups(cluster)) {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
		maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		mapped := func(id string) bool { return strings.Contains(string(maps), "memfd:forktree:"+id) }
		if strings.HasPrefix(string(name), "forktree-worker") && slices.ContainsFunc(snapshots, mapped) {
			count++
		}
	}
	return count
}

// watchClones fails the test if there are ever more than quota.
func watchClones(t *testing.T, cluster *local.Cluster, quota int, snapshots ...string) (stop func()) {
	done := make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			// A scan takes time, so it may count both a process and its successor. Two in a row will not.
			if count := runningClones(cluster, snapshots...); count > quota && runningClones(cluster, snapshots...) > quota {
				t.Errorf("%d instances, against a quota of %d", count, quota)
			}
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	})
	return func() { close(done); watcher.Wait() }
}

func nothingLeftOf(t *testing.T, cluster *local.Cluster, snapshot string) error {
	status, err := cluster.Client().Status(t.Context())
	if err != nil || len(status.Unreachable) > 0 {
		return fmt.Errorf("%v do not answer (%v)", status.GetUnreachable(), err)
	}
	for _, node := range status.Nodes {
		if len(node.Images) > 0 {
			return fmt.Errorf("%s holds %v", node.Name, node.Images)
		}
	}
	if copies, clones := clustertest.SoundCopies(cluster, snapshot), runningClones(cluster, snapshot); len(copies)+clones > 0 {
		return fmt.Errorf("%d instances, and copies on %v", clones, copies)
	}
	return nil
}
