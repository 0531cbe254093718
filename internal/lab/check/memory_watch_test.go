package check

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// No instance of the older snapshot ever runs here, so only the bytes can tell.
func TestCodeOnAnotherSnapshotsMemoryIsCaught(t *testing.T) {
	const half = 1 << 20
	fill := func(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }
	older, newer := slices.Concat(fill('s', half), fill('o', 2*half)), slices.Concat(fill('s', half), fill('n', half))
	seal := func(memory []byte) *snapshot.Sealed {
		section := func(b []byte) *io.SectionReader { return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b))) }
		return must(snapshot.Seal(t.Context(), snapshot.Contents{Runtime: "wasm", Code: section([]byte("code")), Memory: section(memory)}))
	}
	for _, c := range []struct {
		name   string
		memory []byte
		mixed  bool
	}{
		{"its own", newer, false},
		{"still arriving", newer[:half+pieceBytes/2], false},
		{"the older one's", older, true},
		{"overwritten in part", slices.Concat(newer[:half+half/2], older[half+half/2:2*half]), true},
		{"not cleared past its end", slices.Concat(newer, older[2*half:]), true},
	} {
		t.Run(c.name, func(t *testing.T) {
			file := os.NewFile(uintptr(must(unix.MemfdCreate("forktree-memory", unix.MFD_CLOEXEC))), "memory")
			defer file.Close()
			must(file.Write(c.memory))
			if err := file.Truncate(4 * half); err != nil {
				t.Fatal(err)
			}
			path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
			leader := startChild(t, 0).do(path).Process.Pid
			node := Node{Name: "n", Dir: t.TempDir(), PID: func() int { return leader }}
			store(t, node, seal(older))
			store(t, node, seal(newer))
			startChild(t, leader).do(path).do(seal(newer).Manifest().ID().String())

			h := Start(Config{Nodes: []Node{node}}).Finish()
			if caught := strings.Contains(fmt.Sprint(h.Found), "on memory of"); caught != c.mixed || len(h.Unchecked) > 0 {
				t.Errorf("found %v; unchecked %v", h.Found, h.Unchecked)
			}
		})
	}
}
