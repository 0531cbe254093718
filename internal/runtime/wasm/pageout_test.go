package wasm_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// pageOut has the kernel reclaim what it can of a process's memory. Its own pages go only where the machine has swap.
func pageOut(t *testing.T, pid int) {
	t.Helper()
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(process)
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		t.Fatal(err)
	}
	for mapping := range strings.Lines(string(maps)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(mapping, "%x-%x rw-p", &start, &end); err != nil {
			continue
		}
		span := [2]uintptr{start, end - start}
		_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(process), uintptr(unsafe.Pointer(&span)), 1, unix.MADV_PAGEOUT, 0, 0)
		testenv.Need(t, errno != unix.EPERM, "CAP_SYS_NICE")
		if errno != 0 && errno != unix.ENOMEM { // it was unmapped meanwhile
			t.Fatal(errno)
		}
	}
}
