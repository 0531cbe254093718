package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// startCached deploys the checkout, and waits until every node that does not store it has it in its disk cache.
func startCached(t *testing.T, flags ...string) (tr *trial.Trial, fn *apiv1.Function, caching []string) {
	cluster := fleet(3, 2)
	cluster.Args = flags
	tr = start(t, cluster, trial.Function{Name: checkout, Quota: 12})
	fn = tr.Deploy(checkout, "s0-n2")
	tr.AwaitRights(checkout)
	caching = slices.DeleteFunc(tr.Names(), func(node string) bool { return slices.Contains(fn.StoredOn, node) })
	awaitCached(t, tr, fn.Snapshot, caching...)
	return tr, fn, caching
}

func awaitCached(t *testing.T, tr *trial.Trial, snapshot string, nodes ...string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		for _, node := range nodes {
			if cached := tr.Status(node).Cached; !slices.Equal(cached, []string{snapshot}) {
				return fmt.Errorf("%s caches %v, and should cache %s", node, cached, snapshot)
			}
		}
		return nil
	})
}

func cachedFiles(tr *trial.Trial, node string) []string {
	files, _ := filepath.Glob(filepath.Join(tr.Node(node).Dir(), "cache", "*")) // fails only for a bad pattern
	return files
}

func TestDiskCachesServeWhenNoMemoryAndNoStoredCopyIsLeft(t *testing.T) {
	tr, fn, caching := startCached(t, "--standby-mb=0", "--disk-cache-mb=500")
	tr.Kill(caching...)()
	awaitCached(t, tr, fn.Snapshot, caching...)
	for _, node := range fn.StoredOn {
		if err := os.RemoveAll(filepath.Join(tr.Node(node).Dir(), "snapshots")); err != nil {
			t.Fatal(err)
		}
	}
	tr.Scale(trial.Hold(checkout, len(caching), caching...))
	buyers := tr.Offer(checkout, 50, caching...)
	buyers.AwaitGood(100)
	buyers.StopLossless()
	clustertest.Eventually(t, func() error {
		rebuilt := slices.DeleteFunc(tr.Names(), func(node string) bool {
			_, err := os.Stat(filepath.Join(tr.Node(node).Dir(), "snapshots", fn.Snapshot+".snap"))
			return err != nil
		})
		if len(rebuilt) < 2 {
			return fmt.Errorf("only %v have a stored copy", rebuilt)
		}
		return nil
	})
}

func TestRottenDiskCacheServesNoWrongAnswerAndIsMadeAgain(t *testing.T) {
	tr, fn, caching := startCached(t)
	node := caching[len(caching)-1]
	buyers := tr.Offer(checkout, 100)
	buyers.AwaitGood(50)
	restart := tr.Kill(node)
	path := cachedFiles(tr, node)[0]
	rotten, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for at := len(rotten) / 10; at < len(rotten); at += len(rotten) / 10 {
		rotten[at] ^= 1
	}
	if err := os.WriteFile(path, rotten, 0o600); err != nil {
		t.Fatal(err)
	}
	restart()
	tr.Scale(trial.Hold(checkout, 2, node))
	buyers.AwaitGood(100)
	buyers.Stop()
	clustertest.Eventually(t, func() error {
		if now, err := os.ReadFile(path); err != nil || slices.Equal(now, rotten) {
			return fmt.Errorf("the rotten file was not replaced: %v", err)
		}
		return nil
	})
	awaitCached(t, tr, fn.Snapshot, node)
}
