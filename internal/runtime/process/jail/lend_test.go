package jail

import (
	"maps"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSocketsShareOneListingOfTheDescriptors(t *testing.T) {
	held, listings := map[uint32]holder{}, 0
	open := func() (inode uint32) {
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { unix.Close(fd) })
		held[inodeOfSocket(fd)] = holder{os.Getpid(), fd}
		return inodeOfSocket(fd)
	}
	var index socketIndex
	finds := func(now time.Time, inode uint32) bool {
		list := func() map[uint32]holder {
			listings++
			return maps.Clone(held)
		}
		return index.lend(now, inode, list, func(fd int) {
			if inodeOfSocket(fd) != inode {
				t.Error("another socket was lent")
			}
		})
	}
	for range 100 {
		open()
	}
	moved, now := open(), time.Now()
	for inode := range held {
		if !finds(now, inode) || listings != 1 {
			t.Fatalf("a socket was missed, or there were %d listings", listings)
		}
	}

	fresh := open()
	before := held[moved]
	held[moved] = held[open()]
	if unix.Dup3(before.number, held[moved].number, 0) != nil || unix.Dup3(held[fresh].number, before.number, 0) != nil {
		t.Fatal("cannot renumber a socket")
	}
	if finds(now, fresh) || finds(now, moved) || listings != 1 {
		t.Errorf("%d listings were made within the period", listings)
	}
	if later := now.Add(listPeriod); !finds(later, fresh) || !finds(later, moved) || listings != 2 {
		t.Errorf("a new or a renumbered socket was missed, or there were %d listings", listings)
	}
}

func inodeOfSocket(fd int) uint32 {
	var file unix.Stat_t
	_ = unix.Fstat(fd, &file)
	return uint32(file.Ino)
}
