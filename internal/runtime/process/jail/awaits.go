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
func (c *Cell) Awaits(d Descriptor, name string) (waits, running bool) {
	const pollOnAMD64 = 7 // arm64 has only ppoll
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
		case call == unix.SYS_PPOLL, call == pollOnAMD64 && runtime.GOARCH == "amd64":
			waits = waits || slices.Contains(polled(process, first, second), d.Number)
		}
	}
	return waits, running
}

// polled returns the first descriptors in a process's array of struct pollfd.
func polled(process string, address, count uint64) (numbers []int) {
	const most, entryBytes = 64, 8
	memory, err := os.Open(process + "/mem")
	if err != nil {
		return nil // it has ended
	}
	defer memory.Close()
	entries := make([]byte, min(count, most)*entryBytes)
	n, _ := memory.ReadAt(entries, int64(address))
	for entry := range slices.Chunk(entries[:n-n%entryBytes], entryBytes) {
		numbers = append(numbers, int(int32(binary.NativeEndian.Uint32(entry))))
	}
	return numbers
}
