// Package ebpf gives the kernel small programs and their tables.
package ebpf

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Call takes a member of the kernel's bpf_attr, as a little-endian machine of 64 bits lays it out.
func Call[T any](command uintptr, attributes *T) (uintptr, error) {
	defer runtime.KeepAlive(attributes)
	for {
		result, _, errno := unix.Syscall(unix.SYS_BPF, command, uintptr(unsafe.Pointer(attributes)), unsafe.Sizeof(*attributes))
		if errno == 0 {
			return result, nil
		} else if errno != unix.EAGAIN && errno != unix.EINTR { // the verifier gives way to any signal
			return 0, os.NewSyscallError("bpf", errno)
		}
	}
}

// Object is Call for a command that makes something.
func Object[T any](command uintptr, attributes *T) (*os.File, error) {
	fd, err := Call(command, attributes)
	if err != nil {
		return nil, err
	}
	return os.NewFile(fd, "bpf"), nil
}

// An Instruction is the kernel's bpf_insn.
type Instruction struct {
	code, registers uint8
	offset          int16
	value           int32
}

// Op takes two registers by their numbers.
func Op(code, to, from uint8, offset int16, value int32) Instruction {
	return Instruction{code, from<<4 | to, offset, value}
}

// Load returns a program that is not yet attached.
func Load(kind, attachment uint32, code []Instruction) (*os.File, error) {
	license := []byte("Apache-2.0\x00")
	return Object(unix.BPF_PROG_LOAD, &struct {
		Type, Length  uint32
		Code, License unsafe.Pointer
		_             [11]uint32 // for a log, flags, a name and a device
		Attachment    uint32
	}{Type: kind, Length: uint32(len(code)), Code: unsafe.Pointer(&code[0]), License: unsafe.Pointer(&license[0]), Attachment: attachment})
}
