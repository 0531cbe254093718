package depot

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// hangDisk makes whoever opens the node's stored copy wait, as a pipe with no writer does.
func (n *node) hangDisk() (wake func()) {
	t, pipe, file := n.fleet.t, filepath.Join(n.config.Dir, "pipe"), filepath.Join(n.config.Dir, "file")
	check(t, unix.Mkfifo(pipe, 0o600))
	check(t, os.Rename(n.path(), file))
	check(t, os.Link(pipe, n.path()))
	wake = sync.OnceFunc(func() {
		check(t, os.Rename(file, n.path()))
		writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
		check(t, err)
		t.Cleanup(func() { writer.Close() })
	})
	t.Cleanup(wake)
	return wake
}

func TestImageComesFromAnotherHolderWhenTheNodesOwnDiskHangs(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	f.holders = []string{"a1", "a2"}
	f.publisher("a1")
	n := f.publisher("a2")
	wake := n.hangDisk()
	defer wake()
	f.awaitRight(n.fetch(from()))
	if got := n.Stored(); len(got) > 0 {
		t.Errorf("a copy that cannot be read counts as stored: %v", got)
	}
}

func TestOnlyCopyCountsAgainOnceItsDiskWakes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1")
	n := f.publisher("a1")
	wake := n.hangDisk()
	defer wake()
	img := n.fetch(from())
	eventually(t, "the image is given up", func() bool { return img.Err() != nil })
	wake()
	eventually(t, "the copy counts again", func() bool { return len(n.Stored()) == 1 })
	f.awaitRight(n.fetch(from()))
}

func TestCopyWhoseCheckHangsStopsCounting(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1")
	n := f.publisher("a1")
	var checking sync.WaitGroup
	defer checking.Wait()
	wake := n.hangDisk()
	defer wake()
	checking.Go(func() { _ = n.Verify(f.manifest.ID()) })
	for range 2 * hungLooks {
		if time.Sleep(diskLook); len(n.Stored()) == 0 {
			wake()
			eventually(t, "the copy counts again", func() bool { return len(n.Stored()) == 1 })
			return
		}
	}
	t.Error("a copy that cannot be read counts as stored")
}
