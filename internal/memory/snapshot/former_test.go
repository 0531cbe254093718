package snapshot

import (
	"strings"
	"testing"
)

// Each was written by the commit that it is named for. testdata/clear.snap is in the format of 0.1.
func TestCopiesOfFormerVersionsStillOpenWhole(t *testing.T) {
	for _, commit := range []string{"1cf09d3", "6c59824", "c10dbb62"} {
		file, err := OpenFile("testdata/stored-by-"+commit+".snap", Key{7})
		check(t, err)
		var memory []byte
		for i := range file.Manifest().Chunks() {
			check(t, file.WithChunk(i, func(c Chunk) error {
				plain, err := c.Plain(new([ChunkSize]byte))
				memory = append(memory, plain...)
				return err
			}))
		}
		check(t, file.Close())
		if string(memory) != strings.Repeat("a warm heap ", 12000) {
			t.Errorf("the copy of %s has other contents", commit)
		}
	}
}
