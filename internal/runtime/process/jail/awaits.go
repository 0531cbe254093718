package jail

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Awaits reports whether a thread of a process reads or polls a descriptor, if that still has
// the name which EachFile gave, and whether some thread is running, and so may yet do that.
// An epoll counts only if the descriptor is from a fork and the epoll is not, since one that
// the parent has too may list it on the parent's behalf. forkedFrom is that parent, or else 0.
func (c *Cell) Awaits(d Descriptor, name string, forkedFrom int) (waits, running bool) {
	const pollOnAMD64, selectOnAMD64, epollWaitOnAMD64 = 7, 23, 232 // arm64 has only their successors
	onAMD64 := runtime.GOARCH == "amd64"
	process := c.Path(fmt.Sprint("/proc/", d.PID))
	if now, _ := os.Readlink(fmt.Sprint(process, "/fd/", d.Number)); now != name {
		return false, false
	}
	for _, thread := range list(process + "/task") {
		state := read(process+"/task/"+thread, "syscall")
		var call int
		var first, second uint64 // arguments
		switch _, err := fmt.Sscan(state, &call, &first, &second); {
		case err != nil:
			running = running || strings.HasPrefix(state, "running")
		case call == unix.SYS_READ, call == unix.SYS_RECVFROM, call == unix.SYS_RECVMSG:
			waits = waits || first == uint64(d.Number)
		case call == unix.SYS_PPOLL, call == pollOnAMD64 && onAMD64:
			waits = waits || slices.Contains(polled(process, first, second), d.Number)
		case call == unix.SYS_PSELECT6, call == selectOnAMD64 && onAMD64:
			waits = waits || uint64(d.Number) < first && selected(process, second, d.Number)
		case call == unix.SYS_EPOLL_PWAIT, call == unix.SYS_EPOLL_PWAIT2, call == epollWaitOnAMD64 && onAMD64:
			waits = waits || forkedFrom != 0 && inEpoll(process, first, d.Number) && !inEpoll(c.Path(fmt.Sprint("/proc/", forkedFrom)), first, d.Number)
		}
	}
	return waits, running
}

// polled returns the first descriptors in a process's array of struct pollfd.
func polled(process string, address, count uint64) (numbers []int) {
	const most, entryBytes = 64, 8
	entries := peek(process, address, min(count, most)*entryBytes)
	for entry := range slices.Chunk(entries[:len(entries)-len(entries)%entryBytes], entryBytes) {
		numbers = append(numbers, int(int32(binary.NativeEndian.Uint32(entry))))
	}
	return numbers
}

// selected reports whether a process's fd_set has a descriptor. Both architectures are little-endian.
func selected(process string, address uint64, number int) bool {
	bits := peek(process, address+uint64(number/8), 1)
	return len(bits) == 1 && bits[0]>>(number%8)&1 == 1
}

func inEpoll(process string, epoll uint64, number int) bool {
	return strings.Contains(read(process+"/fdinfo", fmt.Sprint(epoll)), fmt.Sprintf("tfd: %8d ", number))
}

// peek returns as much of some bytes of a process's memory as can be read.
func peek(process string, address, size uint64) []byte {
	memory, err := os.Open(process + "/mem")
	if err != nil {
		return nil // it has ended
	}
	defer memory.Close()
	data := make([]byte, size)
	n, _ := memory.ReadAt(data, int64(address))
	return data[:n]
}
