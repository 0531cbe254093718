package shim

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestShimIsBuiltThoughTheTemporaryFolderIsFull(t *testing.T) {
	testenv.Need(t, os.Geteuid() == 0, "root")
	testenv.Tool(t, "cc")
	if !testenv.Isolated(t) {
		return
	}
	full := t.TempDir()
	if err := syscall.Mount("tmpfs", full, "tmpfs", 0, "size=4k"); err != nil {
		t.Fatal(err)
	}
	defer syscall.Unmount(full, syscall.MNT_DETACH)
	if os.WriteFile(full+"/filler", make([]byte, 1<<20), 0o600) == nil {
		t.Fatal("the folder is not full")
	}
	t.Setenv("TMPDIR", full)
	if library, err := Build(t.Context()); err != nil || !bytes.HasPrefix(library, []byte("\x7fELF")) {
		t.Errorf("the library has %d bytes: %v", len(library), err)
	}
}
