package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func checkoutVersion(t *testing.T, version int) (manifest.Function, []byte) {
	fn, module := wasmtest.Checkout(t, 8)
	fn.Env = maps.Clone(fn.Env)
	fn.Env["DATA_VERSION"] = strconv.Itoa(version)
	fn.Deadline = fn.Timeout
	return fn, module
}

// current reads the one function's record from a node's catalog.
func current(t *testing.T, node *local.Node) *apiv1.Function {
	t.Helper()
	response, err := node.Client().Functions(t.Context(), &apiv1.FunctionsRequest{})
	if err != nil || len(response.Functions) != 1 {
		t.Fatalf("%s lists %v, %v", node.Name, response, err)
	}
	return response.Functions[0]
}

// mustServe waits for the node to answer from a snapshot, with that data version.
func mustServe(t *testing.T, node *local.Node, snapshotID string, version int) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		response, body := clustertest.Get(t, node.GatewayURL()+"/function/checkout/?key=1")
		if response.StatusCode != http.StatusOK || response.Header.Get("Forktree-Snapshot") != snapshotID {
			return fmt.Errorf("%s from snapshot %q: %s", response.Status, response.Header.Get("Forktree-Snapshot"), body)
		}
		var answer order
		decode(t, string(body), &answer)
		if got := slices.Compact(answer.Versions); !slices.Equal(got, []uint64{uint64(version)}) {
			t.Fatalf("read data versions %v; want %d", got, version)
		}
		return nil
	})
}

// noStandby keeps images off idle nodes, so that repairs and forks must begin at a stored copy.
const noStandby = "--reserve-mb=2048"

func TestCrashAtEveryStepOfPublishing(t *testing.T) {
	t.Parallel()
	// The second copy goes to the other site's only node, or else to the witness.
	cluster := clustertest.Start(t, local.Config{
		Sites:     []int{2, 1},
		Args:      []string{noStandby},
		Customize: func(spec *local.NodeSpec) { clustertest.WithHooks(t, spec) },
	})
	first, witness, second := cluster.Node("s0-n0"), cluster.Node("s0-n1"), cluster.Node("s1-n0")
	storing := []string{snapshot.StepCreated, snapshot.StepWritten, snapshot.StepSynced, snapshot.StepRenamed, snapshot.StepDirSynced}
	steps := map[*local.Node][]string{
		first:  slices.Concat([]string{publish.StepWarmed}, storing, []string{publish.StepSaved, publish.StepReplicated, publish.StepCommitted}),
		second: slices.Concat([]string{publish.StepAsked}, storing, []string{publish.StepStored}),
	}
	fn, module := checkoutVersion(t, 0)
	old, oldVersion, version := clustertest.Deploy(t, cluster, fn, module, first.Name), 0, 0

	for _, victim := range []*local.Node{first, second} {
		for _, step := range steps[victim] {
			t.Logf("%s crashes after %s", victim.Name, step)
			// A published copy may be moved at any time, and only the deploy is to set the crash off.
			victim.Env = []string{"FORKTREE_LAB_CRASH_AT=" + step, "FORKTREE_LAB_STALL_AT=" + publish.StepMoving}
			clustertest.Restart(t, victim)
			version++
			fn, module = checkoutVersion(t, version)
			_, err := client.New(cluster.APIToken(), first.ControlURL()).Deploy(t.Context(), fn, module, nil)
			if (err == nil) != (victim == second) {
				t.Fatalf("deploy: %v; want it to survive the second node's crash alone", err)
			}
			clustertest.Eventually(t, func() error {
				if victim.Running() {
					return fmt.Errorf("%s has not crashed, and deploy returned: %v", victim.Name, err)
				}
				return nil
			})

			// A node that has just started has read the catalog linearizably.
			// Its repairs can only add copies, so those are counted before.
			onDisk := copiesOfAll(t, cluster)
			victim.Env = nil
			clustertest.Restart(t, victim)
			now := current(t, victim)
			if changed := now.Snapshot != old.Snapshot; changed != (err == nil || step == publish.StepCommitted) {
				t.Fatalf("after deploy returned %v, the function went from %v to %v", err, old.Snapshot, now.Snapshot)
			} else if changed {
				old, oldVersion = now, version
			}
			if len(onDisk[now.Snapshot]) < 2 {
				t.Fatalf("the published snapshot was whole only on %v", onDisk[now.Snapshot])
			}
			mustServe(t, witness, now.Snapshot, oldVersion)

			// A copy that had to stay in the first site moves once the other is back.
			clustertest.Eventually(t, func() error {
				if stored := current(t, witness).StoredOn; !slices.Contains(stored, second.Name) {
					return fmt.Errorf("the copies are still on %v", stored)
				}
				return nil
			})
		}
	}
}

// The other site's only node is dead during the deploy, so the copy that it is asked for on its return is a published one.
func TestCrashAtEveryStepOfMovingACopyToASecondSite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{
		Sites:     []int{2, 1},
		Args:      []string{noStandby},
		Customize: func(spec *local.NodeSpec) { clustertest.WithHooks(t, spec) },
	})
	first, victim := cluster.Node("s0-n0"), cluster.Node("s1-n0")
	if err := victim.Kill(); err != nil {
		t.Fatal(err)
	}
	fn, module := checkoutVersion(t, 1)
	id := clustertest.Deploy(t, cluster, fn, module, first.Name).Snapshot
	for _, step := range []string{publish.StepAsked, snapshot.StepCreated, snapshot.StepWritten, snapshot.StepSynced, snapshot.StepRenamed, snapshot.StepDirSynced, publish.StepStored} {
		if err := os.RemoveAll(clustertest.CopyPath(victim, id)); err != nil { // or it would not be written again
			t.Fatal(err)
		}
		victim.Env = []string{"FORKTREE_LAB_CRASH_AT=" + step}
		if err := victim.Restart(); err != nil { // it may crash before it is ready
			t.Fatal(err)
		}
		clustertest.Eventually(t, func() error {
			if victim.Running() {
				return fmt.Errorf("%s has not crashed after %s", victim.Name, step)
			}
			return nil
		})
		listed, onDisk := current(t, first).StoredOn, copiesOfAll(t, cluster)[id]
		if len(listed) < 2 || slices.ContainsFunc(listed, func(node string) bool { return !slices.Contains(onDisk, node) }) {
			t.Fatalf("after a crash at %s the snapshot is listed on %v, and whole on %v", step, listed, onDisk)
		}
		mustServe(t, first, id, 1)
	}
	victim.Env = nil
	clustertest.Restart(t, victim)
	clustertest.Eventually(t, func() error {
		if stored := current(t, first).StoredOn; !slices.Contains(stored, victim.Name) {
			return fmt.Errorf("the copies are still on %v", stored)
		}
		return nil
	})
	mustServe(t, victim, id, 1)
}

// copiesOfAll maps each snapshot to the nodes that store it, and insists that
// a file with a stored copy's name is one.
func copiesOfAll(t *testing.T, cluster *local.Cluster) map[string][]string {
	copies := map[string][]string{}
	for _, node := range cluster.Nodes {
		paths, _ := filepath.Glob(clustertest.CopyPath(node, "*"))
		for _, path := range paths {
			m, err := snapshot.VerifyFile(path, cluster.StorageKey())
			if err != nil {
				t.Fatal(err)
			}
			copies[m.ID().String()] = append(copies[m.ID().String()], node.Name)
		}
	}
	return copies
}

func TestStoredCopiesAreRebuilt(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	// The victim embeds no etcd, so that it can be removed.
	cluster := clustertest.Start(t, local.Config{Home: sh.home(), Sites: []int{1, 2, 2, 1}, Args: []string{noStandby}})
	witness, victim := cluster.Nodes[0], cluster.Node("s3-n0")
	fn, module := checkoutVersion(t, 1)
	id := clustertest.Deploy(t, cluster, fn, module, victim.Name).Snapshot
	path := clustertest.CopyPath(victim, id)

	storedTwice := func() error {
		listed, sound := current(t, witness).StoredOn, clustertest.SoundCopies(cluster, id)
		for _, node := range listed {
			if !slices.Contains(sound, node) || !cluster.Node(node).Running() {
				return fmt.Errorf("listed on %v, whole on %v, and %s is dead or lacks it", listed, sound, node)
			}
		}
		return nil
	}
	for _, damage := range []struct {
		name    string
		restart bool
		do      func() error
	}{
		{"deleted", false, func() error { return os.Remove(path) }},
		{"a flipped bit", false, func() error { return flipBit(path) }},
		{"truncated, while the node is down", true, func() error { return os.Truncate(path, 100_000) }},
		{"an empty disk", true, func() error { return os.RemoveAll(victim.Dir()) }},
	} {
		t.Log(damage.name)
		if damage.restart {
			must(t, victim.Kill())
		}
		must(t, damage.do())
		if damage.restart {
			clustertest.Restart(t, victim)
		}
		clustertest.Eventually(t, storedTwice)
	}

	t.Log("a listed node stays dead")
	lost := cluster.Node(slices.MaxFunc(current(t, witness).StoredOn, strings.Compare))
	must(t, lost.Kill())
	clustertest.Eventually(t, storedTwice)
	sh.run("node", "remove", lost.Name)
	sh.run("status")
	mustServe(t, witness, id, 1)
}

func flipBit(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	const offset = 500_000
	var b [1]byte
	if _, err := file.ReadAt(b[:], offset); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{b[0] ^ 1}, offset)
	return err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
