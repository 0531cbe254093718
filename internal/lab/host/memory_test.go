package host

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestHeldBytesCountsAMemoryFilesPagesOnce(t *testing.T) {
	const filled = 64 << 20
	before, err := HeldBytes(os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	fd, _ := unix.MemfdCreate("test", 0)
	twin, _ := unix.Dup(fd)
	defer unix.Close(fd)
	defer unix.Close(twin)
	if unix.Ftruncate(fd, 4*filled) != nil || unix.Fallocate(fd, 0, 0, filled) != nil {
		t.Fatal("could not fill a memory file")
	}
	if after, err := HeldBytes(os.Getpid()); err != nil || after-before < filled*3/4 || after-before > filled*5/4 {
		t.Errorf("held %d, then %d: %v", before, after, err)
	}
}
