package processtest

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

// Cart returns a server in the language that keeps its buyers' carts in memory, and asks for affinity.
func Cart(t testing.TB, language string) (manifest.Function, []byte) {
	t.Helper()
	return load(t, "testdata/cart-"+language)
}

// CartFolder is where the source of Cart is.
func CartFolder(language string) string {
	_, here, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(here), "testdata", "cart-"+language)
}
