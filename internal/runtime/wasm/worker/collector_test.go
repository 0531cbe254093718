package worker

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestPageMapTellsWrittenPagesFromThoseOnlyRead(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	page := os.Getpagesize()
	file, err := unix.MemfdCreate("image", 0)
	check(err)
	defer unix.Close(file)
	check(unix.Ftruncate(file, int64(5*page)))
	memory, err := unix.Mmap(file, 0, 5*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	check(err)
	defer unix.Munmap(memory)
	memory[2*page] = memory[page] + 1
	memory[3*page], memory[4*page] = 1, 1
	check(unix.Madvise(memory[3*page:4*page], unix.MADV_PAGEOUT))
	check(unix.Madvise(memory[4*page:], unix.MADV_DONTNEED))

	fd, err := unix.Open("/proc/self/pagemap", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	check(err)
	defer unix.Close(fd)
	var want []byte
	for _, written := range []byte{0, 0, 1, 1, 0} {
		want = append(want, slices.Repeat([]byte{written}, page/guestPageBytes)...)
	}
	got := slices.Repeat([]byte{9}, len(want))
	check((&pageMap{fd: fd}).written(uint64(uintptr(unsafe.Pointer(&memory[0]))), got))
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Few test machines have swap, and none can be made to move a page at the right moment.
func TestPageThatIsSwappedOrMovingCountsUnlessItIsTheFiles(t *testing.T) {
	const swapped, ofFile, slot = 1 << 62, 1 << 61, 0x1234
	if !isOwnCopy(swapped|slot) || isOwnCopy(swapped|ofFile|slot) {
		t.Error("it is wrong about them")
	}
}
