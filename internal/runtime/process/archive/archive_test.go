package archive

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func newRoot(t testing.TB, dir string) *os.Root {
	os.MkdirAll(dir, 0o755)
	root, err := os.OpenRoot(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { root.Close() })
	return root
}

func TestRoundTrip(t *testing.T) {
	from, to := newRoot(t, t.TempDir()), newRoot(t, t.TempDir())
	from.MkdirAll("lib/deep", 0o750)
	from.WriteFile("lib/deep/tool", []byte("#!/bin/sh"), 0o700)
	from.WriteFile("lib/empty", nil, 0o644)
	from.Symlink("lib/deep/tool", "link")
	var first, second bytes.Buffer
	if err := Pack(&first, from, nil, "."); err != nil {
		t.Fatal(err)
	}
	if err := Unpack(bytes.NewReader(first.Bytes()), to, -1); err != nil {
		t.Fatal(err)
	}
	Pack(&second, to, nil, ".")
	content, err := to.ReadFile("link")
	if info, _ := to.Stat("link"); err != nil || string(content) != "#!/bin/sh" || info.Mode() != 0o700 || first.Len() != second.Len() {
		t.Errorf("got %q, %v", content, err)
	}
}

func FuzzUnpack(f *testing.F) {
	for _, entries := range [][]tar.Header{
		{{Name: "../out"}},
		{{Name: "up", Typeflag: tar.TypeSymlink, Linkname: ".."}, {Name: "up/out"}},
		{{Name: "file", Typeflag: tar.TypeSymlink, Linkname: "../out"}, {Name: "file"}},
		{{Name: "hard", Typeflag: tar.TypeLink, Linkname: "../out"}},
	} {
		var packed bytes.Buffer
		w := tar.NewWriter(&packed)
		for _, header := range entries {
			w.WriteHeader(&header)
		}
		w.Close()
		f.Add(packed.Bytes())
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		dir := t.TempDir()
		Unpack(bytes.NewReader(packed), newRoot(t, filepath.Join(dir, "in")), -1)
		if entries, _ := os.ReadDir(dir); len(entries) != 1 {
			t.Errorf("it got out: %v", entries)
		}
	})
}

func TestFileThatTurnsIntoAPipeIsNotWaitedFor(t *testing.T) {
	root := newRoot(t, t.TempDir())
	root.WriteFile("file", []byte("text"), 0o600)
	packed := make(chan error, 1)
	go func() {
		packed <- Pack(io.Discard, root, func(*tar.Header) {
			root.Remove("file")
			unix.Mkfifo(filepath.Join(root.Name(), "file"), 0o600)
		}, ".")
	}()
	select {
	case err := <-packed:
		if err == nil {
			t.Error("the pipe was packed as a file")
		}
	case <-time.After(20 * time.Second):
		t.Error("packing waits for somebody to write to the pipe")
	}
}
