// Package imagetest gives tests real images without a network: whole ones, and
// ones that the test feeds by hand.
package imagetest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// New returns a whole image of the contents. It is closed when the test ends.
func New(t testing.TB, c snapshot.Contents) *image.Image {
	t.Helper()
	f := Empty(t, c)
	f.FeedAll()
	return f.Image
}

// A Feeder is an image that gets chunks only when the test says so.
type Feeder struct {
	Image  *image.Image
	Sealed *snapshot.Sealed
	t      testing.TB
}

// Empty returns a feeder whose image has no chunk yet. The contents must stay
// readable while it feeds.
func Empty(t testing.TB, c snapshot.Contents) *Feeder {
	t.Helper()
	return newFeeder(t, c, image.New)
}

// EmptyDense is Empty for an image that is made of a blank, which is somewhat
// too large for it.
func EmptyDense(t testing.TB, c snapshot.Contents, touched bool) *Feeder {
	t.Helper()
	return newFeeder(t, c, func(m snapshot.Manifest) (*image.Image, error) {
		size := image.Size{Memory: m.MemoryBytes + 3<<20, Arena: m.PackedBytes + 3<<20}
		blank, err := image.NewBlank(size)
		for err == nil && touched && !blank.Finished() {
			err = blank.Touch()
		}
		testenv.Need(t, err == nil, fmt.Sprint("touched memory: ", err))
		return image.NewDense(m, blank)
	})
}

// Marker fills the images that tests overwrite. No clone may ever find it.
const Marker = "another's heap. "

// Marked returns contents whose memory is nothing but the marker.
func Marked(memoryBytes int) snapshot.Contents {
	c, memory := Synthetic(0, memoryBytes, 1)
	copy(memory, bytes.Repeat([]byte(Marker), memoryBytes/len(Marker)+1))
	return c
}

// EmptyRecycled is Empty for an image that overwrites a larger, Marked one.
func EmptyRecycled(t testing.TB, c snapshot.Contents) *Feeder {
	t.Helper()
	return newFeeder(t, c, func(m snapshot.Manifest) (*image.Image, error) {
		blank := New(t, Marked(int(m.MemoryBytes)+3<<20)).Recycle()
		testenv.Need(t, blank != nil, "a kernel that can reuse an image's memory")
		return image.NewDense(m, blank)
	})
}

func newFeeder(t testing.TB, c snapshot.Contents, newImage func(snapshot.Manifest) (*image.Image, error)) *Feeder {
	t.Helper()
	sealed, err := snapshot.Seal(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	img, err := newImage(sealed.Manifest())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(img.Close)
	return &Feeder{Image: img, Sealed: sealed, t: t}
}

// Feed adds chunk i.
func (f *Feeder) Feed(i int) {
	sealed, err := f.Sealed.AppendChunk(nil, i)
	if err == nil {
		err = f.Image.Put(sealed)
	}
	if err != nil && f.Image.Err() == nil {
		f.t.Errorf("feeding chunk %d: %v", i, err)
	}
}

// FeedCode adds the code, after which a lazy clone can start.
func (f *Feeder) FeedCode() {
	for i := range f.Image.Manifest().CodeChunks() {
		f.Feed(i)
	}
}

// FeedAll makes the image whole.
func (f *Feeder) FeedAll() {
	if err := f.Sealed.Each(f.t.Context(), f.Image.Put); err != nil {
		f.t.Errorf("feeding the image: %v", err)
	}
}

// FeedFaults adds each chunk that a clone waits for, and no other, until stop
// is called or the test ends.
func (f *Feeder) FeedFaults() (stop func()) {
	quit := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		wants := f.Image.Wants()
		defer wants.Close()
		for {
			for i, ok := wants.Next(); ok; i, ok = wants.Next() {
				f.Feed(i)
			}
			select {
			case <-wants.More():
			case <-quit:
				return
			}
		}
	})
	stop = sync.OnceFunc(func() { close(quit); running.Wait() })
	f.t.Cleanup(stop)
	return stop
}

// Synthetic returns made-up contents, and their memory. About the given share
// of the chunks is random and the others compress well. No byte is zero at a
// page's start, so a page of zeros is always a wrong one.
func Synthetic(seed byte, memoryBytes int, incompressible float64) (snapshot.Contents, []byte) {
	const codeBytes = 2*snapshot.ChunkSize + 1234 // ends inside a page, as real code does
	const pageSize, recordSize, randomPerRecord = 4096, 64, 16
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	all := make([]byte, memoryBytes+codeBytes)
	source.Read(all)
	for start := 0; start < len(all); start += snapshot.ChunkSize {
		chunk := all[start:min(len(all), start+snapshot.ChunkSize)]
		if random.Float64() >= incompressible {
			for at := recordSize; at+recordSize <= len(chunk); at += recordSize {
				copy(chunk[at+randomPerRecord:at+recordSize], chunk[randomPerRecord:])
			}
		}
		for at := 0; at < len(chunk); at += pageSize {
			chunk[at] |= 1
		}
	}
	section := func(b []byte) *io.SectionReader { return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b))) }
	memory, code := all[:memoryBytes], all[memoryBytes:]
	return snapshot.Contents{Runtime: "synthetic", Code: section(code), Memory: section(memory), State: []byte{seed}}, memory
}
