package faults_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

var powerRounds = flag.Int("power-rounds", 1, "how often the power is cut at each kind of moment")

// A volatileDisk is a file system of the test's own, which can lose what has not been synced.
type volatileDisk struct {
	t          *testing.T
	image, dir string
}

func mountVolatile(t *testing.T, dir string) volatileDisk {
	testenv.Need(t, unix.Access("/dev/loop-control", unix.W_OK) == nil, "loop devices")
	d := volatileDisk{t, filepath.Join(t.TempDir(), "disk"), dir}
	d.run("mkfs.ext4", "-q", "-Jsize=8", "-N4096", d.image, "2G") // sparse; the cache leaves 1 GiB free
	d.mount()
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	return d
}

func (d volatileDisk) run(tool string, args ...string) {
	d.t.Helper()
	if said, err := exec.Command(testenv.Tool(d.t, tool), args...).CombinedOutput(); err != nil {
		d.t.Fatalf("%s: %v: %s", tool, err, said)
	}
}

func (d volatileDisk) mount() { d.run("mount", "-oloop,noauto_da_alloc,noinit_itable", d.image, d.dir) }

// cut lets nothing more reach the image, not even the journal.
func (d volatileDisk) cut() {
	const shutDown, withoutFlushing = 0x8004587d, 2
	dir, err := os.Open(d.dir)
	if err != nil {
		d.t.Fatal(err)
	}
	defer dir.Close()
	var own, outer unix.Stat_t
	if err := errors.Join(unix.Fstat(int(dir.Fd()), &own), unix.Stat(d.image, &outer)); err != nil || own.Dev == outer.Dev {
		d.t.Fatalf("%s is not on a disk of its own (%v)", d.dir, err)
	}
	if err := unix.IoctlSetPointerInt(int(dir.Fd()), shutDown, withoutFlushing); err != nil {
		d.t.Fatal(err)
	}
}

// losePower leaves the nodes dead, and the disks as a reboot would find them.
func losePower(t *testing.T, cluster *local.Cluster, disks ...volatileDisk) {
	for _, node := range cluster.Nodes {
		node.Pause()
	}
	for _, d := range disks {
		d.cut()
	}
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, d := range disks {
		clustertest.Eventually(t, func() error { return unix.Unmount(d.dir, 0) })
		d.mount()
	}
}

func TestLocalClusterComesUpAgainAfterALossOfPower(t *testing.T) {
	if t.Parallel(); !testenv.Isolated(t) {
		return
	}
	config := local.Config{Home: t.TempDir(), Sites: []int{2}, Binary: clustertest.Binary(t), Args: []string{"--reserve-mb=0"}}
	disk := mountVolatile(t, config.Home)
	losePower(t, clustertest.Start(t, config), disk)
	clustertest.Start(t, config)
}

// writing reports whether a node has a half-written copy in a folder, for which it has claimed less than so many bytes.
func writing(cluster *local.Cluster, folder string, under int64) bool {
	return slices.ContainsFunc(cluster.Nodes, func(node *local.Node) bool {
		partial, _ := filepath.Glob(filepath.Join(node.Dir(), folder, "*.partial"))
		return slices.ContainsFunc(partial, func(path string) bool {
			var info unix.Stat_t
			return unix.Stat(path, &info) == nil && info.Size > 0 && info.Blocks*512 < under
		})
	})
}

func TestDeploysOutlastAndFollowALossOfAllPower(t *testing.T) {
	if t.Parallel(); !testenv.Isolated(t) {
		return
	}
	fn, module := wasmtest.Checkout(t, 32)
	fn.Quota, fn.Deadline = 4, fn.Timeout
	cluster := clustertest.Start(t, local.Config{Sites: []int{4}, Args: []string{"--standby-mb=0", "--disk-cache-mb=256"}})
	var disks []volatileDisk
	for _, node := range cluster.Nodes {
		node.Kill()
		disks = append(disks, mountVolatile(t, node.Dir()))
	}
	clustertest.Restart(t, cluster.Nodes...)

	var confirmed int64
	version := 0
	deploy := func(ctx context.Context) error {
		fn.Env["DATA_VERSION"], fn.Env["DATA_CHANGES"] = fmt.Sprint(version+2), strings.Repeat("10000 ", version)+"10000"
		version++
		published, err := cluster.Client().Deploy(ctx, fn, module, nil)
		confirmed = max(confirmed, published.GetGeneration())
		return err
	}
	cutWhen := func(moment string, pause time.Duration, reached func() bool) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			for i := 0; i < 40 && (i == 0 || poll.Sleep(ctx, pause)); i++ { // more would fill the disks
				_ = deploy(ctx) // the cut fails one
			}
		}()
		for limit := time.Now().Add(3 * time.Minute); !reached(); time.Sleep(200 * time.Microsecond) {
			if time.Now().After(limit) {
				t.Fatal("gave up waiting for", moment)
			}
		}
		losePower(t, cluster, disks...)
		cancel()
		<-ended

		began := time.Now()
		clustertest.Restart(t, cluster.Nodes...)
		listed, err := cluster.Nodes[0].Client().Functions(t.Context(), &apiv1.FunctionsRequest{})
		if err != nil || len(listed.Functions) != 1 || listed.Functions[0].Generation < confirmed {
			t.Fatalf("after a cut in %s, revision %d is lost: %v, %v", moment, confirmed, listed, err)
		}
		if sound := clustertest.SoundCopies(cluster, listed.Functions[0].Snapshot); len(sound) < 2 {
			t.Fatalf("after a cut in %s, only %v have the snapshot", moment, sound)
		}
		clustertest.Eventually(t, func() error { return buyOnce(cluster.Nodes[3]) })
		sold := time.Since(began)
		patient, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		if err := deploy(patient); err != nil {
			t.Fatalf("the deploy after a cut in %s: %v", moment, err)
		}
		t.Logf("after a cut in %s, a sale took %v and a deploy %v more", moment, sold, time.Since(began)-sold)
	}
	if err := deploy(t.Context()); err != nil {
		t.Fatal(err)
	}
	for round := range *powerRounds {
		cutWhen("a cached copy", 20*time.Second, func() bool { return writing(cluster, "cache", 1<<40) })
		cutWhen("a patch", 100*time.Millisecond, func() bool { return writing(cluster, "snapshots", 4<<20) })
		if at := time.Now().Add(rand.N(5 * time.Second)); round > 0 {
			cutWhen("a deploy", 100*time.Millisecond, func() bool { return time.Now().After(at) })
		}
	}
}

func buyOnce(node *local.Node) error {
	buyer := http.Client{Timeout: time.Minute}
	response, err := buyer.Post(node.GatewayURL()+"/function/checkout/", "application/json", strings.NewReader(`{"key":42,"quantity":2}`))
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}
