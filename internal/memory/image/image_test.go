package image_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

const memoryBytes = 4 << 20

func empty(t *testing.T) (*imagetest.Feeder, []byte) {
	contents, memory := imagetest.Synthetic(1, memoryBytes, 0.5)
	return imagetest.Empty(t, contents), memory
}

func sealed(t *testing.T, f *imagetest.Feeder, i int) []byte {
	b, err := f.Sealed.AppendChunk(nil, i)
	check(t, err)
	return b
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestImagePassesOnWhatItWasGiven(t *testing.T) { eachKind(t, passOn) }

func passOn(t *testing.T, f *imagetest.Feeder, memory []byte) {
	if strings.HasSuffix(t.Name(), "/recycled") { // reused memory keeps payloads only for a child
		defer f.Image.Relay()()
	}
	var feeders sync.WaitGroup
	for range 4 { // every chunk comes four times, at about the same moment
		feeders.Go(f.FeedAll)
	}
	feeders.Wait()
	<-f.Image.CodeReady()
	<-f.Image.Whole()

	got := make([]byte, memoryBytes)
	_, err := f.Image.MemoryFile().ReadAt(got, 0)
	check(t, err)
	if !bytes.Equal(got, memory) {
		t.Error("the memory differs")
	}
	for i := range f.Image.Manifest().Chunks() {
		check(t, f.Image.WithChunk(i, func(seal, payload []byte) error {
			if !bytes.Equal(slices.Concat(seal, payload), sealed(t, f, i)) {
				return fmt.Errorf("chunk %d differs", i)
			}
			return nil
		}))
	}
}

func TestImageWithoutPayloadsPassesOnPlainChunks(t *testing.T) {
	parent, memory := empty(t)
	child, _ := empty(t)
	parent.FeedCode()
	parent.Image.DropPayloads()
	parent.FeedAll()
	for i := range parent.Image.Manifest().Chunks() {
		check(t, parent.Image.WithChunk(i, func(seal, payload []byte) error {
			plain := slices.Concat(seal, payload)
			plain[len(plain)-1] ^= 1
			if err := child.Image.Put(plain); !errors.Is(err, snapshot.ErrBadChunk) {
				return fmt.Errorf("plain chunk %d with a flipped bit: %v", i, err)
			}
			return child.Image.Put(slices.Concat(seal, payload))
		}))
	}
	got := make([]byte, memoryBytes)
	_, err := child.Image.MemoryFile().ReadAt(got, 0)
	check(t, err)
	if !bytes.Equal(got, memory) {
		t.Error("the memory differs")
	}
}

func TestBadChunksNeverReachTheImage(t *testing.T) {
	f, _ := empty(t)
	otherContents, _ := imagetest.Synthetic(2, memoryBytes, 0.5)
	other := imagetest.Empty(t, otherContents)
	for i := range f.Image.Manifest().Chunks() {
		flipped := sealed(t, f, i)
		flipped[len(flipped)/2] ^= 0x10
		for _, bad := range [][]byte{flipped, sealed(t, f, i)[:len(flipped)-1], sealed(t, other, i)} {
			if err := f.Image.Put(bad); !errors.Is(err, snapshot.ErrBadChunk) {
				t.Fatalf("chunk %d: %v", i, err)
			}
		}
	}
	for _, file := range []*os.File{f.Image.CodeFile(), f.Image.MemoryFile()} {
		if _, err := file.Seek(0, unix.SEEK_DATA); !errors.Is(err, unix.ENXIO) {
			t.Errorf("a file that should be all holes has data: %v", err)
		}
	}
	f.FeedAll()
	<-f.Image.Whole()
}

func TestCodeFileIsNamedForTheSnapshot(t *testing.T) {
	f, _ := empty(t)
	name, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", f.Image.CodeFile().Fd()))
	if name != fmt.Sprintf("/memfd:forktree:%s (deleted)", f.Image.ID()) {
		t.Errorf("it is named %q", name)
	}
}

func TestClonesCannotWriteToTheImage(t *testing.T) { eachKind(t, cannotWrite) }

func cannotWrite(t *testing.T, f *imagetest.Feeder, _ []byte) {
	f.FeedAll()
	path := fmt.Sprintf("/proc/self/fd/%d", f.Image.MemoryFile().Fd())
	reopened, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer reopened.Close()
	fd := int(reopened.Fd())
	_, writeErr := reopened.Write([]byte{1})
	_, mapErr := unix.Mmap(fd, 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED)
	punchErr := unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 4096)
	if errs := []error{writeErr, mapErr, punchErr, reopened.Truncate(0)}; slices.Contains(errs, nil) {
		t.Errorf("write, map, punch, truncate: %v", errs)
	}
}

func TestChunkStaysMappedWhileItIsLent(t *testing.T) {
	f, _ := empty(t)
	f.Feed(0)
	check(t, f.Image.WithChunk(0, func(seal, payload []byte) error {
		f.Image.Close()
		_, err := f.Image.Manifest().Open(slices.Concat(seal, payload))
		return err
	}))
	if err := f.Image.Put(sealed(t, f, 1)); !errors.Is(err, image.ErrClosed) {
		t.Errorf("Put after Close: %v", err)
	}
}
