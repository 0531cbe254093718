package rootfs

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestFilesArePartedAtChunks(t *testing.T) {
	tree := newTree(t)
	if err := tree.Apply(bytes.NewReader(layerOf("a=text empty= lib/b="+strings.Repeat("x", 70000)+" link->a")), 0); err != nil {
		t.Fatal(err)
	}
	index, err := tree.Write(io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	index.EachPart(func(chunk int, name string, offset, size int64) { fmt.Fprintln(&got, chunk, name, offset, size) })
	if want := "0 /a 0 4\n0 /lib/b 0 65532\n1 /lib/b 65532 4468\n"; got.String() != want {
		t.Errorf("the parts are\n%swant\n%s", &got, want)
	}
}
