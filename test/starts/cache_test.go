package starts

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestDiskCachesArePurgedWithASecretAndWithTheFunction(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	awaitCached := func(want bool) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			var all []string
			for _, node := range s.cluster.Nodes {
				files, err := filepath.Glob(filepath.Join(node.Dir(), "cache", "*.snap"))
				s.must(err)
				all = append(all, files...)
			}
			if (len(all) > 0) != want {
				return fmt.Errorf("the caches hold %v", all)
			}
			return nil
		})
	}
	_, err := s.cluster.Client().SetSecret(t.Context(), "key", []byte("revoked"))
	s.must(err)
	s.write(s.cloned("never") + "\nsecret_env: {KEY: key}")
	s.run("deploy", s.dir)
	awaitCached(true)
	s.run("secret", "delete", "key", "--force")
	awaitCached(false)

	s.write("clone: false")
	s.run("deploy", s.dir)
	awaitCached(true)
	s.run("delete", "shop")
	awaitCached(false)
}
