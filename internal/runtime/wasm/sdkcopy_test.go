package wasm_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/forktree/forktree/internal/cli/scaffold"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

func TestProjectIsBuiltWithThisSDKWhateverItsCopy(t *testing.T) {
	dir := t.TempDir()
	must(scaffold.Create(dir, "hello", "go"))
	sdk := filepath.Join(dir, scaffold.SDKDir, "sdk")
	must(os.Remove(filepath.Join(sdk, "timers_wasip1.go")))
	for _, name := range []string{"sdk.go", "former_wasip1.go"} {
		must(os.WriteFile(filepath.Join(sdk, name), []byte("package sdk\n\nvar _ = gone\n"), 0o600))
	}
	if _, err := wasm.Build(t.Context(), dir, value(manifest.Load(dir))); err != nil {
		t.Error(err)
	}
}
