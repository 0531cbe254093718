package worker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// defineCollector links the imports of Go's garbage collector, as package gopatch changes it. It comes before the sandbox closes.
func (w *worker) defineCollector() error {
	pages, err := openPageMap()
	if err != nil {
		return fmt.Errorf("opening /proc/self/pagemap, which tells a clone what it has written: %w", err)
	}
	return errors.Join(
		w.define(hostModule, "go_memory", "i", w.tellOfMemory),
		w.define(hostModule, "go_written", "iii", func(args []uint64) (int32, error) { return 0, w.tellOfWrites(pages, args) }),
	)
}

// tellOfMemory is the import go_memory. It gives the size that garbage must not push memory past, and the dirty budget.
func (w *worker) tellOfMemory(args []uint64) (int32, error) {
	answer, err := w.guest.bytes(args[0], 16)
	if err != nil {
		return 0, err
	}
	// The rest is for the runtime's own needs, and for an instance that has to end in good order.
	limit, snapshot := w.setup.MemoryLimitBytes, w.setup.State.MemoryBytes
	littleEndian.PutUint64(answer, uint64(max(limit/100*85, snapshot+(limit-snapshot)/3)))
	littleEndian.PutUint64(answer[8:], uint64(w.setup.DirtyBudgetBytes))
	return 0, nil
}

const (
	guestPageBytes = 4 << 10 // the unit of go_written, which no host's page is smaller than
	mostPagesAsked = 256
)

// tellOfWrites is the import go_written. It takes an address, a number of pages, and the place for a byte about each.
func (w *worker) tellOfWrites(pages *pageMap, args []uint64) error {
	address, count := args[0], args[1]
	answer, err := w.guest.bytes(args[2], count)
	if err != nil {
		return err
	}
	if count > mostPagesAsked || address%guestPageBytes != 0 || address+count*guestPageBytes > 1<<32 {
		return errors.New("the function passed go_written a bad range")
	}
	return pages.written(uint64(uintptr(unsafe.Pointer(&w.guest.view[0])))+address, answer)
}

// A pageMap reads the kernel's account of this process's pages. That touches none of them, so it fetches none for a lazy clone.
type pageMap struct {
	fd      int
	entries []byte
}

func openPageMap() (*pageMap, error) {
	// With this capability, the file would give away physical addresses. Only the calling thread loses it.
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return nil, err
	}
	sets[0].Effective &^= 1 << unix.CAP_SYS_ADMIN
	if err := unix.Capset(&header, &sets[0]); err != nil {
		return nil, err
	}
	fd, err := unix.Open("/proc/self/pagemap", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return &pageMap{fd: fd}, err
}

// written sets a byte for each guestPageBytes of a private mapping: 1 if the process has its own copy, and so may have written to it.
func (m *pageMap) written(address uint64, answer []byte) error {
	const entryBytes = 8
	pageBytes := uint64(os.Getpagesize())
	first, end := address/pageBytes, (address+uint64(len(answer))*guestPageBytes+pageBytes-1)/pageBytes
	size := int(end-first) * entryBytes
	m.entries = slices.Grow(m.entries[:0], size)[:size]
	for done := 0; done < size; {
		n, err := unix.Pread(m.fd, m.entries[done:], int64(first)*entryBytes+int64(done))
		if err != unix.EINTR && n <= 0 {
			return fmt.Errorf("reading /proc/self/pagemap gave %d bytes: %v", n, err)
		}
		done += max(n, 0)
	}
	for i := range answer {
		page := (address+uint64(i)*guestPageBytes)/pageBytes - first
		answer[i] = 0
		if isOwnCopy(binary.NativeEndian.Uint64(m.entries[page*entryBytes:])) {
			answer[i] = 1
		}
	}
	return nil
}

// isOwnCopy takes an entry of the page map. The kernel may swap a copy out or move it, but never drops it.
// A page of the file that it has reclaimed, or that has not arrived, is neither present nor swapped.
func isOwnCopy(entry uint64) bool {
	const present, swapped, ofFile = 1 << 63, 1 << 62, 1 << 61
	return entry&(present|swapped) != 0 && entry&ofFile == 0
}
