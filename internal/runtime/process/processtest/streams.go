package processtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

// WaitingRoom returns a Node.js server with event streams, a WebSocket, uploads and downloads.
func WaitingRoom(t testing.TB) (manifest.Function, []byte) {
	t.Helper()
	return load(t, "testdata/waitingroom-node")
}

// InventoryFolder builds a gRPC server, and returns its folder.
func InventoryFolder(t testing.TB) string {
	t.Helper()
	_, here, _, _ := runtime.Caller(0)
	source, dir := filepath.Join(filepath.Dir(here), "inventory"), t.TempDir()
	build := exec.Command("go", "build", "-ldflags=-w", "-o", filepath.Join(dir, "server"))
	build.Dir = source
	if said, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	if err := os.CopyFS(dir, os.DirFS(source)); err != nil {
		t.Fatal(err)
	}
	return dir
}
