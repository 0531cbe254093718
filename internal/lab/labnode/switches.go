package labnode

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Switches are how the harness turns one node's hooks on and off. They live in
// a file that both map, so they take effect at once, cost the node one load to
// read, and outlast its restart. Faults are counts, since they may overlap.
type Switches struct {
	Running   atomic.Int32 // above 0 once set-up is over
	StaleHeat atomic.Int32
	FillSlots atomic.Int32
	Turn      atomic.Int32 // with Settings.HoldWarmUps, the latest whose deploy may go on
	LinkKbit  atomic.Int64 // with Settings.CapLink, the rate each way; 0 is no limit
}

// OpenSwitches maps the file at path, creating it with every switch off.
// Nothing may use the switches after unmap.
func OpenSwitches(path string) (s *Switches, unmap func() error, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	const size = int(unsafe.Sizeof(Switches{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("map %s: %w", path, err)
	}
	// Sound because the mapping is page-aligned and Switches holds no pointers.
	return (*Switches)(unsafe.Pointer(&memory[0])), func() error { return unix.Munmap(memory) }, nil
}
