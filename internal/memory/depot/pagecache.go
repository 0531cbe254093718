package depot

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// cacheSamples is how many pages of a file stand for all of it.
const cacheSamples = 32

// fileSendsBetter reports whether a snapshot's stored copy makes a better parent
// than an image that has no payloads. Reading and verifying it pays only if it is
// clearly smaller, and no disk has to be waited for.
func (d *Depot) fileSendsBetter(m snapshot.Manifest) bool {
	file, err := os.Open(d.store.Path(m.ID()))
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	return err == nil && info.Size() < (m.CodeBytes+m.MemoryBytes)/8*7 && inPageCache(file, int(info.Size()))
}

func inPageCache(file *os.File, size int) bool {
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer unix.Munmap(mapping)
	for i := range cacheSamples {
		at := len(mapping) / cacheSamples * i
		at -= at % unix.Getpagesize()
		var resident byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[at])), 1, uintptr(unsafe.Pointer(&resident)))
		if errno != 0 || resident&1 == 0 {
			return false
		}
	}
	return true
}
