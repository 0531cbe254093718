package criu

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

const movesClocks = runtime.GOARCH == "amd64"

// MoveDate has the vDSO's clock_gettime show a later date in one stopped process of a trial clone.
// It is for programs that do not ask the C library, and does nothing except on x86-64.
func MoveDate(cell *jail.Cell, inner int, ahead time.Duration) error {
	pid, err := cell.OuterPID(inner)
	if err != nil || !movesClocks {
		return err
	}
	return moveClocks(pid, ahead, 0, trace)
}

// moveClocks adds date to the wall clock, and all to that and every other.
func moveClocks(pid int, date, all time.Duration, stop func(int, func(*tracee) error) error) error {
	entry, spare, err := vdsoPlaces()
	if err != nil {
		return err
	}
	start, _, err := vdsoOf(pid)
	if err != nil {
		return err
	}
	const jump, jumpBytes = 0xe9, 5
	return stop(pid, func(*tracee) error {
		_, err := unix.PtracePokeText(pid, uintptr(start+spare), clockAhead(date, all))
		if err == nil {
			_, err = unix.PtracePokeText(pid, uintptr(start+entry), binary.LittleEndian.AppendUint32([]byte{jump}, uint32(spare-entry-jumpBytes)))
		}
		return err
	})
}

// clockAhead returns the code of a clock_gettime.
func clockAhead(date, all time.Duration) []byte {
	add := func(length time.Duration) []byte { // addq $seconds, (%rsi)
		return binary.LittleEndian.AppendUint32([]byte{0x48, 0x81, 0x06}, uint32(length/time.Second))
	}
	return slices.Concat([]byte{
		0xb8, 228, 0, 0, 0, // mov $SYS_clock_gettime, %eax
		0x0f, 0x05, // syscall
		0x85, 0xff, // test %edi, %edi, which is 0 for CLOCK_REALTIME
		0x75, 7, // jnz to the second addition
	}, add(date), add(all), []byte{
		0xc3, // ret
	})
}

// vdsoPlaces returns the offsets of clock_gettime, and of the table of sections, which no program needs.
// It reads the node's own vDSO, since a server may have changed its copy.
func vdsoPlaces() (entry, spare int64, err error) {
	start, end, err := vdsoOf(os.Getpid())
	if err != nil {
		return 0, 0, err
	}
	memory, err := os.Open("/proc/self/mem")
	if err != nil {
		return 0, 0, err
	}
	defer memory.Close()
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, start); err != nil {
		return 0, 0, err
	}
	var header elf.Header64
	file, err := elf.NewFile(bytes.NewReader(image))
	if err = errors.Join(err, binary.Read(bytes.NewReader(image), binary.NativeEndian, &header)); err != nil {
		return 0, 0, err
	}
	symbols, err := file.DynamicSymbols()
	if i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" }); i >= 0 {
		return int64(symbols[i].Value), int64(header.Shoff), nil
	}
	return 0, 0, errors.Join(err, errors.New("the vDSO has no clock_gettime"))
}

// vdsoOf returns the addresses of a process's vDSO.
func vdsoOf(pid int) (start, end int64, err error) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(maps)) {
		if strings.HasSuffix(line, " [vdso]\n") && !strings.Contains(line, "/") {
			_, err = fmt.Sscanf(line, "%x-%x", &start, &end)
			return start, end, err
		}
	}
	return 0, 0, errors.Join(err, errors.New("it has no vDSO"))
}
