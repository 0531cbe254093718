package wasm_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

func TestModuleFromPlainGoBuildIsRefusedIfClonesWouldShareAName(t *testing.T) {
	const source = `package main
import ("fmt"; oldrand "math/rand"; "math/rand/v2"; "net/http"; "os"; "time")
var _, _, _, _ = oldrand.Int, rand.Int, os.Args, time.Now
func init() { http.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { http.Get("/"); fmt.Fprintln(w, %s) }) }
func main() {}`
	for says, expression := range map[string]string{
		"":                                    "rand.Int(), oldrand.Int()",
		"reads os.Hostname":                   "fmt.Sprint(os.Hostname())",
		"main.init.0.func1 seeds a generator": "oldrand.NewSource(time.Now().Unix())",
		"seeds a generator":                   "rand.NewChaCha8([32]byte{byte(rand.Int())})",
		"rand.NewPCG":                         "rand.NewPCG(rand.Uint64(), 0)",
	} {
		dir, fn := t.TempDir(), manifest.NewCloned("shop")
		for name, text := range map[string]string{"go.mod": "module shop\ngo 1.26", "main.go": fmt.Sprintf(source, expression)} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		fn.Module = "shop.wasm"
		build := exec.Command("go", "build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", fn.Module)
		build.Dir, build.Env = dir, append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm")
		if output, err := build.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		if _, err := wasm.Build(t.Context(), dir, fn); (err == nil) != (says == "") || !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("%s: got %v, want %q", expression, err, says)
		}
		asReplicas(&fn)
		if _, err := wasm.Build(t.Context(), dir, fn); (err != nil) != strings.Contains(says, "Hostname") {
			t.Errorf("%s: as replicas, got %v", expression, err)
		}
	}
}
