package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var (
	refreshHeapMB  = flag.Int("refresh-heap-mb", 64, "the heap of the checkout whose prices are changed")
	refreshPercent = flag.Int("refresh-percent", 1, "how many of its prices are changed")
)

type revisionList struct {
	Revisions []struct {
		Number, Percent, Instances int
		Snapshot                   string
	}
}

// shares words a function's revisions, newest first, as in "2=10 1=90".
func (sh *shell) shares(args ...string) string {
	sh.t.Helper()
	var list revisionList
	sh.json(&list, args...)
	var shares []string
	for _, r := range list.Revisions {
		shares = append(shares, fmt.Sprintf("%d=%d", r.Number, r.Percent))
	}
	return strings.Join(shares, " ")
}

func TestTrafficAndRollback(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 3)
	dir := sh.smallCheckout("shop", 12)
	expect := func(want string, args ...string) {
		t.Helper()
		if got := sh.shares(args...); got != want {
			t.Fatalf("after %v the shares are %s, not %s", args, got, want)
		}
	}
	answersWith := func(version uint64) {
		t.Helper()
		var o order
		if decode(t, sh.run("invoke", "shop"), &o); o.Versions[0] != version {
			t.Fatalf("version %d answered, not %d", o.Versions[0], version)
		}
	}
	sh.run("deploy", dir)
	sh.run("scale", "shop", "3")
	sh.fails("no release to undo", "rollback", "shop")

	mustContain(t, sh.run("deploy", dir, "-e", "DATA_VERSION=2", "--traffic", "0"), "Revision 2 gets 0%")
	answersWith(1)
	expect("2=20 1=80", "traffic", "shop", "1=80", "2=20")
	sh.fails("traffic is split", "snapshot", "shop")
	expect("2=0 1=100", "rollback", "shop")
	expect("2=100 1=0", "traffic", "shop", "2=100")
	answersWith(2)
	mustContain(t, sh.run("revisions", "shop"), "rollback returns here")
	expect("2=0 1=100", "rollback", "shop")
	answersWith(1)
	sh.fails("no release to undo", "rollback", "shop")
	sh.fails("no stored revision 7", "rollback", "shop", "7")
	sh.exits(2, "traffic", "shop", "1=80", "2=30")
	sh.exits(2, "deploy", dir, "--traffic", "101")
}

func TestSchedule(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 3)
	sh.run("deploy", sh.smallCheckout("shop", 8))
	var added struct{ Start time.Time }
	sh.json(&added, "schedule", "add", "shop", "4", "--at", "2099-07-01 10:00", "--zone", "America/New_York", "--id", "summer")
	if want := time.Date(2099, 7, 1, 14, 0, 0, 0, time.UTC); !added.Start.Equal(want) {
		t.Errorf("it starts at %v, not %v", added.Start, want)
	}
	for _, wrong := range [][]string{
		{"--at", "2099-07-01 10:00"},
		{"--at", "2099-07-01 10:00", "--zone", "Mars/Olympus"},
		{"--at", "2030-03-31 01:30", "--zone", "Europe/London"}, // skipped
		{"--at", "2030-10-27 01:30", "--zone", "Europe/London"}, // repeated
	} {
		sh.exits(2, append([]string{"schedule", "add", "shop", "4"}, wrong...)...)
	}
	sh.fails("quota of shop is 8", "schedule", "add", "shop", "9", "--at", "now")
	sh.fails("already over", "schedule", "add", "shop", "1", "--at", "2001-01-01T00:00:00Z")

	awaitInstances := func(want int) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			if got := len(sh.tree("shop")); got != want {
				return fmt.Errorf("%d instances run, not %d", got, want)
			}
			return nil
		})
	}
	sh.run("schedule", "add", "shop", "5", "--at", "now", "--id", "flash")
	awaitInstances(5)
	mustContain(t, sh.run("schedule", "list"), "flash", "open", "2099-07-01 10:00:00", "America/New_York", "waiting")
	sh.run("schedule", "remove", "shop", "flash")
	awaitInstances(0)
	sh.fails("flash", "schedule", "remove", "shop", "flash")
	if got := sh.shares("revisions", "shop"); got != "1=100" {
		t.Errorf("scheduling left the revisions as %s", got)
	}
}

// received returns the chunk bytes that each node has been sent, of all snapshots.
func received(t *testing.T, cluster *local.Cluster) map[string]int64 {
	totals := map[string]int64{}
	for _, node := range cluster.Nodes {
		status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
		if err != nil {
			t.Fatal(err)
		}
		for _, traffic := range status.Depot.Traffic {
			totals[node.Name] += traffic.ReceivedBytes
		}
	}
	return totals
}

// changedShare is the percentage of a snapshot that whole changed chunks would be.
func changedShare(t *testing.T, cluster *local.Cluster, from, to string) float64 {
	var files [2]*snapshot.File
	for i, id := range []string{from, to} {
		var err error
		if files[i], err = snapshot.OpenFile(clustertest.CopyPath(cluster.Node(clustertest.SoundCopies(cluster, id)[0]), id), cluster.StorageKey()); err != nil {
			t.Fatal(err)
		}
		defer files[i].Close()
	}
	changed := 0
	for i := range min(files[0].Manifest().Chunks(), files[1].Manifest().Chunks()) { // a refresh leaves the module out
		err := files[0].WithChunk(i, func(old snapshot.Chunk) error {
			return files[1].WithChunk(i, func(c snapshot.Chunk) error {
				if !bytes.Equal(old.Payload, c.Payload) {
					changed += len(c.Seal) + len(c.Payload)
				}
				return nil
			})
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return 100 * float64(changed) / float64(files[1].Manifest().WireBytes)
}

func TestRefreshMovesOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	up, cluster := sh.up(2, 2)
	_, module := wasmtest.Checkout(t, 8)
	sh.run("deploy", sh.function(fmt.Sprintf(
		"{name: shop, clone: true, module: module.wasm, quota: 16, deadline: 5s, env: {HEAP_MB: %d, LOOKUPS: 1}}", *refreshHeapMB), module))
	sh.run("scale", "shop", "4", "--nodes", "s0-n0,s0-n1,s1-n0,s1-n1")
	price := func(offer int) int {
		var o struct {
			TotalCents int `json:"total_cents"`
		}
		_, body := clustertest.Get(t, fmt.Sprintf("%s/function/shop/?key=%d", up.Gateways[offer%4], offer))
		decode(t, string(body), &o)
		return o.TotalCents
	}
	list := filepath.Join(sh.dir, "prices")
	write := func(text string) {
		if err := os.WriteFile(list, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write("7 100\nfree beer\n")
	sh.fails(`"free beer" is not an offer`, "snapshot", "shop", "--input", list)

	// The offers are drawn at random, so they lie all over the heap.
	offers := rand.New(rand.NewPCG(1, 1)).Perm(470 * (*refreshHeapMB - 6))
	changed, spared := offers[:len(offers)**refreshPercent/100], offers[len(offers)-1]
	oldPrices := []int{price(changed[0]), price(spared)}
	for round, cents := range []int{50_000, 60_000} { // the second builds on the first
		var lines strings.Builder
		for _, offer := range changed {
			fmt.Fprintln(&lines, offer, cents)
		}
		write(lines.String())
		var old revisionList
		sh.json(&old, "revisions", "shop")
		before, began := received(t, cluster), time.Now()
		var published struct {
			Snapshot   string
			WireBytes  int64 `json:"wire_bytes,string"`
			PatchBytes int64 `json:"patch_bytes,string"`
		}
		sh.json(&published, "snapshot", "shop", "--input", list, "--wait", "0")
		took := time.Since(began)
		sh.run("traffic", "shop", fmt.Sprint(round+2, "=100")) // to wait for the nodes
		t.Logf("published in %v, everywhere in %v: %+v", took, time.Since(began), published)
		t.Logf("the chunks that changed are %.1f%% of the image", changedShare(t, cluster, old.Revisions[0].Snapshot, published.Snapshot))
		for node, total := range received(t, cluster) {
			moved := total - before[node]
			if t.Logf("%s got %d bytes, %.2f%% of the image", node, moved, 100*float64(moved)/float64(published.WireBytes)); moved > published.WireBytes/10 {
				t.Errorf("that is over a tenth")
			}
		}
		const highestFee = 1675
		for _, offer := range changed[:20] {
			if fee := price(offer) - cents; fee < 100 || fee > highestFee {
				t.Fatalf("offer %d costs %d with its fee", offer, cents+fee)
			}
		}
		if copies := clustertest.SoundCopies(cluster, published.Snapshot); len(copies) < 2 || price(spared) != oldPrices[1] {
			t.Fatalf("it is stored on %v, and an offer that was not changed went from %d to %d", copies, oldPrices[1], price(spared))
		}
	}
	before := received(t, cluster)
	sh.run("rollback", "shop", "1")
	for node, total := range received(t, cluster) {
		if moved := total - before[node]; moved > int64(*refreshHeapMB)<<20/3 {
			t.Errorf("going back by two revisions moved %d bytes to %s, and only the chunks that differ should travel", moved, node)
		}
	}
	if got := price(changed[0]); got != oldPrices[0] {
		t.Errorf("after a rollback the offer costs %d, not %d", got, oldPrices[0])
	}

	// The nodes hold the base of revision 2 again, but its patch is gone.
	var files []string
	for _, node := range cluster.Nodes {
		stored, _ := filepath.Glob(clustertest.CopyPath(node, "*"))
		files = append(files, stored...)
	}
	removed := 0
	for _, path := range files {
		m, _ := snapshot.VerifyFile(path, cluster.StorageKey())
		if _, _, isPatch := m.PatchEnds(); isPatch && os.Remove(path) == nil {
			removed++
		}
	}
	sh.run("traffic", "shop", "2=100")
	if got := price(changed[0]); removed != 6 || got/10_000 != 5 { // of each refresh, two forward and one back
		t.Errorf("with %d copies of patches removed, the offer costs %d", removed, got)
	}
}

func TestRollbackReturnsToTheCodeBeforeAnyRefreshes(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 2)
	dir, prices := sh.smallCheckout("shop", 4), filepath.Join(sh.dir, "prices")
	cents := 100
	refresh := func(args ...string) string {
		cents++
		must(t, os.WriteFile(prices, fmt.Appendln(nil, 7, cents), 0o644))
		return sh.run(append([]string{"snapshot", "shop", "--input", prices}, args...)...)
	}
	sh.run("deploy", dir)
	mustContain(t, refresh(), "`forktree rollback shop 1`")
	sh.run("deploy", dir, "-e", "DATA_VERSION=2")
	for range 4 {
		refresh()
	}
	refresh("--traffic", "10")
	mustContain(t, sh.shares("rollback", "shop"), " 2=100")
	var o order
	if decode(t, sh.run("invoke", "shop"), &o); o.Versions[0] != 1 {
		t.Errorf("version %d answered after the rollback", o.Versions[0])
	}
	// A refresh of the old code does not make the new code the one before.
	refresh()
	sh.fails("no release to undo", "rollback", "shop")
}
