package faults_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A cache is a node that stores no snapshot, and has one image on standby with
// no room for a second. Its link is so slow that another takes half a minute.
type cache struct {
	*trial.Trial
	t         *testing.T
	node      string
	publisher string
	held      *apiv1.Image
	files     []string // that held it
	speedUp   func()
	code      int32 // chunks of code, which come before those of memory
}

func startCache(t *testing.T, cluster local.Config, names ...string) *cache {
	cluster.Args = append(cluster.Args, "--standby-mb=200")
	var functions []trial.Function
	for _, name := range names {
		functions = append(functions, trial.Function{Name: name, Quota: 12, HeapMB: 96, Adjust: func(fn *manifest.Function) { fn.Timeout = 40 * time.Second }})
	}
	c := &cache{Trial: start(t, cluster, functions...), t: t, publisher: "s0-n0"}
	stores := []string{c.publisher} // it stores the next release, even if the client has passed it over for this one
	for _, name := range names {
		fn := c.Deploy(name, c.publisher)
		stores = append(stores, fn.StoredOn...)
		c.code = int32(snapshot.Manifest{CodeBytes: fn.CodeBytes}.CodeChunks())
	}
	for _, name := range names {
		c.AwaitRights(name)
	}
	clustertest.Eventually(t, func() error {
		for _, node := range c.Names() {
			if images := c.Status(node).Images; !slices.Contains(stores, node) && len(images) == 1 && images[0].Whole {
				c.node, c.held = node, images[0]
				return nil
			}
		}
		return fmt.Errorf("no node but %s has an image on standby", stores)
	})
	c.files = c.memoryFiles()
	over := c.Struck(check.SlowLink, c.node)
	c.setRate(30)
	c.speedUp = func() { c.setRate(2000); over() }
	return c
}

func (c *cache) setRate(mbit float64) {
	if err := c.Links.SetNodeRate(c.node, mbit); err != nil {
		c.t.Fatal(err)
	}
}

var memoryFile = regexp.MustCompile(`\d+ +/memfd:forktree-memory`)

// memoryFiles names the files of images that the node maps, by their inodes.
func (c *cache) memoryFiles() []string {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", c.Node(c.node).PID()))
	if err != nil {
		c.t.Fatal(err)
	}
	return memoryFile.FindAllString(string(maps), -1)
}

// killHalfway kills the node while its memory has chunks of two snapshots.
func (c *cache) killHalfway() (restart func()) {
	clustertest.Eventually(c.t, func() error {
		images := c.Status(c.node).Images
		if len(images) != 1 || images[0].Snapshot == c.held.Snapshot || images[0].ChunksHere <= c.code || images[0].Whole {
			return fmt.Errorf("%s should have part of another image, and has %v", c.node, images)
		}
		return nil
	})
	if files := c.memoryFiles(); !slices.ContainsFunc(files, func(f string) bool { return slices.Contains(c.files, f) }) {
		c.t.Errorf("the image was in %s, and the next is in %s", c.files, files)
	}
	return c.Kill(c.node)
}

// expectRightAnswers has the node itself serve a function.
func (c *cache) expectRightAnswers(function string) {
	c.Scale(trial.Hold(function, 2, c.node))
	buyers := c.Offer(function, 50, c.node)
	buyers.AwaitGood(100)
	buyers.StopLossless()
}

func TestNodeKilledWhileDemandOverwritesAnImageServesNoMix(t *testing.T) {
	names := []string{checkout, "search"}
	c := startCache(t, fleet(6), names...)
	wanted := names[1-slices.Index(names, c.held.Function)]
	request := trial.Hold(wanted, 2, c.node)
	request.Mode = "lazy"
	c.Scale(request)
	c.setRate(10) // the code has come, and the rest must not
	buyers := c.Offer(wanted, 2, c.node)
	buyers.AwaitGood(4) // from lazy clones, between whose pages lay the other function's

	restart := c.killHalfway()
	c.speedUp()
	restart()
	buyers.Stop()
	for _, name := range names {
		c.expectRightAnswers(name)
	}
}

func TestNodeKilledWhileAReleaseOverwritesItsStandbyImageServesNoMix(t *testing.T) {
	// The second stored copy goes to another site, so the cache must take the release over its slow link.
	cluster := fleet(5, 1)
	cluster.Args = []string{"--memory-limit-mb=250"} // or the node would keep the old image until the new one is whole
	c := startCache(t, cluster, checkout)
	if stores := c.Deploy(checkout, c.publisher).StoredOn; slices.Contains(stores, c.node) {
		t.Fatalf("the release is stored on %v, so %s has no need to fetch it", stores, c.node)
	}
	restart := c.killHalfway()
	c.speedUp()
	restart()
	c.expectRightAnswers(checkout)
}

func TestStandbyImageServesASpikeWhileItsSuccessorArrives(t *testing.T) {
	c := startCache(t, fleet(5, 1), checkout)
	c.setRate(1)
	release := c.Deploy(checkout, c.publisher)
	holds := func(want ...string) func() error {
		return func() error {
			var got []string
			for _, image := range c.Status(c.node).Images {
				got = append(got, fmt.Sprint(image.Snapshot, image.Whole))
			}
			if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
				return fmt.Errorf("%s has %v, not %v", c.node, got, want)
			}
			return nil
		}
	}
	clustertest.Eventually(t, holds(fmt.Sprint(c.held.Snapshot, true), fmt.Sprint(release.Snapshot, false)))
	c.Scale(trial.Hold(checkout, 2, c.node))
	if running := c.Status(c.node).Instances; len(running) < 2 || running[0].Snapshot != c.held.Snapshot {
		t.Errorf("%s runs %v, and should run the image that it had", c.node, running)
	}
	buyers := c.Offer(checkout, 50, c.node)
	c.speedUp()
	clustertest.Eventually(t, holds(fmt.Sprint(release.Snapshot, true)))
	buyers.AwaitGood(100)
	buyers.StopLossless()
}
