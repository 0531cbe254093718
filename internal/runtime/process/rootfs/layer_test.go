package rootfs

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"path"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/memfile"
)

// layerOf reads entries such as "etc/", "file=text", "link->target", "hard=>target" and "char:name".
func layerOf(entries string) []byte {
	var packed bytes.Buffer
	out := tar.NewWriter(&packed)
	for entry := range strings.FieldsSeq(entries) {
		header, text := &tar.Header{Name: entry, Mode: 0o644}, ""
		if name, target, ok := strings.Cut(entry, "->"); ok {
			header.Typeflag, header.Name, header.Linkname = tar.TypeSymlink, name, target
		} else if name, target, ok := strings.Cut(entry, "=>"); ok {
			header.Typeflag, header.Name, header.Linkname = tar.TypeLink, name, target
		} else if name, ok := strings.CutPrefix(entry, "char:"); ok {
			header.Typeflag, header.Name = tar.TypeChar, name
		} else {
			header.Name, text, _ = strings.Cut(entry, "=")
		}
		header.Size = int64(len(text))
		out.WriteHeader(header)
		io.WriteString(out, text)
	}
	out.Close()
	return packed.Bytes()
}

func newTree(t testing.TB) *Tree {
	spool, err := memfile.New("spool", 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { spool.Close() })
	return NewTree(spool)
}

// flatten applies layers that are parted by "|", and lists what the index then has.
func flatten(t testing.TB, layers string) (string, error) {
	tree := newTree(t)
	for entries := range strings.SplitSeq(layers, "|") {
		if err := tree.Apply(bytes.NewReader(layerOf(entries)), 0); err != nil {
			return "", err
		}
	}
	return list(t, tree), nil
}

func list(t testing.TB, tree *Tree) string {
	var contents bytes.Buffer
	index, err := tree.Write(&contents)
	if err != nil {
		t.Fatal(err)
	}
	var entries []string
	var visit func(name string, in inode)
	visit = func(name string, in inode) {
		switch in.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			entries = append(entries, fmt.Sprintf("%s=%s", name, contents.Bytes()[in.Start:][:in.Size]))
		case unix.S_IFLNK:
			entries = append(entries, fmt.Sprintf("%s->%s", name, index.text(in.Start, in.Size)))
		case unix.S_IFDIR:
			if in.Size == 0 {
				entries = append(entries, name+"/")
			}
			for k := range int(in.Size) {
				child, _ := index.entry(in, k)
				visit(path.Join(name, string(child)), index.inode(index.lookup(in, string(child))))
			}
		}
	}
	visit("", index.inode(rootInode))
	return strings.Join(entries, " ")
}

func TestLayersAddUp(t *testing.T) {
	for layers, want := range map[string]string{
		"./ /a=1 ./b/c=2 | a=3":                        "a=3 b/c=2",
		"a/b=1 | a/ a/c=2":                             "a/b=1 a/c=2",
		"a/b=1 c=2 | a=3 c/":                           "a=3 c/",
		"a/b=1 c=2 | .wh.a":                            "c=2",
		"a/b=1 | a/c=2 .wh.a":                          "a/c=2",
		"a/b=1 a/d/e=1 | a/c=2 a/d/f=3 a/.wh..wh..opq": "a/c=2 a/d/f=3",
		"a=1 b=>a | .wh.a":                             "b=1",
		"a=1 b=>a | a=2":                               "a=2 b=1",
		"usr/lib/ lib->usr/lib | lib/a=1":              "lib->usr/lib usr/lib/a=1",
		"etc/ up->../../../etc | up/a=1":               "etc/a=1 up->../../../etc",
		"run/ var/run->/run | var/run/a=1":             "run/a=1 var/run->/run",
		"secret=1 link->secret | link=2":               "link=2 secret=1",
		"char:dev/null a=1":                            "a=1",
	} {
		if got, err := flatten(t, layers); got != want || err != nil {
			t.Errorf("%s\ngot %s (%v), want %s", layers, got, err, want)
		}
	}
}

func TestHostileLayersAreRefused(t *testing.T) {
	for layers, want := range map[string]string{
		"../a=1":                        "escapes",
		"a/../../b=1":                   "escapes",
		"/../.wh.a":                     "escapes",
		"a=>../../etc/shadow":           "escapes",
		"a=>/etc/shadow":                "not a file of the image",
		"a/ b=>a":                       "not a file of the image",
		"etc/ a->/etc a/passwd=1":       "the same layer has made",
		"a->/home | a/b=1":              "leads to nothing",
		"a->b b->a | a/c=1":             "too many levels",
		"a=1 a/b=2":                     "not a directory",
		".->/":                          "root must be a folder",
		"char:dev/mem":                  "device",
		"char:null":                     "device",
		strings.Repeat("a", 256) + "=1": "too long",
		strings.Repeat("a/", 3000):      "too long",
	} {
		if got, err := flatten(t, layers); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.50s\ngot %s, %v; want an error with %q", layers, got, err, want)
		}
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

func TestBombsAreRefused(t *testing.T) {
	claiming := func(size int64) io.Reader {
		var header bytes.Buffer
		tar.NewWriter(&header).WriteHeader(&tar.Header{Name: "large", Size: size})
		return io.MultiReader(&header, zeros{})
	}
	for _, c := range []struct {
		layer       io.Reader
		packedBytes int64
		want        string
	}{
		{claiming(1 << 30), 1 << 20, "bomb"},
		{zeros{}, 0, "bomb"}, // after the end of its entries
		{claiming(MaxBytes + 1), 1 << 30, "GiB"},
	} {
		tree := newTree(t)
		if err := tree.Apply(c.layer, c.packedBytes); err == nil || !strings.Contains(err.Error(), c.want) || tree.spooled > 0 {
			t.Errorf("got %v after %d bytes, want an error with %q", err, tree.spooled, c.want)
		}
	}
}

// Whatever layers are accepted give an index that can be walked to its end.
func FuzzLayers(f *testing.F) {
	f.Add("a/b=1 c->a d=>a/b | c/e=2 .wh.d a/.wh..wh..opq | a=>c/e .wh.. a/.wh.")
	f.Fuzz(func(t *testing.T, layers string) { flatten(t, layers) })
}

func TestHardLinkDoesNotKeepAFilesFormerName(t *testing.T) {
	for _, whiteout := range []string{"www/.wh.prices", "www/.wh..wh..opq"} {
		if got, err := flatten(t, "www/prices=9 | www/old=>www/prices "+whiteout); err != nil || strings.Contains(got, "prices") || !strings.Contains(got, "old=9") {
			t.Errorf("after %s the image has %s, %v", whiteout, got, err)
		}
	}
}
