package image_test

import (
	"bytes"
	"io"
	"math"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// overwrite returns an empty image of the contents, in the memory of another.
func overwrite(t *testing.T, victim *image.Image, c snapshot.Contents) (*image.Image, *snapshot.Sealed) {
	sealed, err := snapshot.Seal(t.Context(), c)
	check(t, err)
	blank := victim.Recycle()
	testenv.Need(t, blank != nil, "a kernel that can reuse an image's memory")
	img, err := image.NewDense(sealed.Manifest(), blank)
	check(t, err)
	t.Cleanup(img.Close)
	return img, sealed
}

func wholeFile(t *testing.T, img *image.Image) []byte {
	all, err := io.ReadAll(io.NewSectionReader(img.MemoryFile(), 0, math.MaxInt64))
	check(t, err)
	return all
}

// Each successor is smaller or larger than its victim, and ends inside a page.
// Those in between are overwritten before anything has made them clear.
func TestSuccessorHoldsItsOwnBytesAndZeros(t *testing.T) {
	const size = 6 << 20
	for name, sizes := range map[string][]int{
		"smaller": {size - 2<<20 + 77}, "larger": {size + 3<<20 + 77}, "at third hand": {size - 77, size - 1<<20, size/2 + 77},
	} {
		t.Run(name, func(t *testing.T) {
			img := imagetest.New(t, imagetest.Marked(size))
			var sealed *snapshot.Sealed
			var want []byte
			for _, size := range sizes {
				var c snapshot.Contents
				c, want = imagetest.Synthetic(2, size, 0.5)
				img, sealed = overwrite(t, img, c)
			}
			var feeding sync.WaitGroup // races with the clearing, which must spare what has arrived
			feeding.Go(func() { _ = sealed.Each(t.Context(), img.Put) })
			if bytes.Contains(wholeFile(t, img), []byte(imagetest.Marker)) {
				t.Error("a lazy clone could read the victim's bytes")
			}
			feeding.Wait()
			all := wholeFile(t, img)
			if tail := all[len(want):]; !bytes.HasPrefix(all, want) || bytes.Count(tail, []byte{0}) != len(tail) {
				t.Error("the file is not the snapshot's memory followed by zeros")
			}
		})
	}
}

func TestWholeSuccessorHasNothingForeignInItsLastChunk(t *testing.T) {
	c, _ := imagetest.Synthetic(2, 1<<20+77, 0.5)
	f := imagetest.EmptyRecycled(t, c)
	f.FeedAll()
	if bytes.Contains(wholeFile(t, f.Image), []byte(imagetest.Marker)) {
		t.Error("a clone could read the victim's bytes")
	}
}

func TestLostSuccessorHandsOutNoFile(t *testing.T) {
	c, _ := imagetest.Synthetic(2, 1<<20, 0.5)
	img := imagetest.EmptyRecycled(t, c).Image
	if img.Lose(io.EOF); img.MemoryFile() != nil {
		t.Error("it was handed out without being cleared")
	}
}

func TestMemoryThatAProcessMapsIsNotRecycled(t *testing.T) {
	f, memory := empty(t)
	c := startClone(t, f.Image, "careful clone")
	f.FeedAll()
	if f.Image.Recycle() != nil {
		t.Fatal("the clone would see the next image")
	}
	c.ask(4096)
	c.expect(memory[4096])
}

func TestSuccessorKeepsPayloadsOnlyForTheChunksThatItRelays(t *testing.T) {
	c, _ := imagetest.Synthetic(2, 1<<20, 0)
	f := imagetest.EmptyRecycled(t, c)
	for i := range f.Image.Manifest().Chunks() {
		done := func() {}
		if i%2 == 1 {
			done = f.Image.Relay()
		}
		f.Feed(i)
		done()
	}
	for i := f.Image.Manifest().CodeChunks(); i < f.Image.Manifest().Chunks(); i++ {
		check(t, f.Image.WithChunk(i, func(_, payload []byte) error {
			if packed := len(payload) < snapshot.ChunkSize; packed != (i%2 == 1) {
				t.Errorf("chunk %d is sent in %d bytes", i, len(payload))
			}
			return nil
		}))
	}
}
