package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// MuteGoFunction has a function whose result is an error return nil at once, in one stopped process of a
// trial clone. It lies so far from the program's entry point. That does nothing except on x86-64.
func MuteGoFunction(cell *jail.Cell, inner int, fromEntry int64) error {
	const entryKey, pairBytes = 9, 16 // AT_ENTRY
	pid, err := cell.OuterPID(inner)
	if err != nil || runtime.GOARCH != "amd64" {
		return err
	}
	pairs, err := os.ReadFile(fmt.Sprintf("/proc/%d/auxv", pid))
	for pair := range slices.Chunk(pairs, pairBytes) {
		if len(pair) == pairBytes && binary.NativeEndian.Uint64(pair) == entryKey {
			return trace(pid, func(*tracee) error {
				_, err := unix.PtracePokeText(pid, uintptr(binary.NativeEndian.Uint64(pair[8:])+uint64(fromEntry)), []byte{
					0x31, 0xc0, // xor %eax, %eax
					0x31, 0xdb, // xor %ebx, %ebx
					0xc3, // ret
				})
				return err
			})
		}
	}
	return errors.Join(err, errors.New("it has no entry point"))
}
