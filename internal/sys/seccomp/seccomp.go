// Package seccomp puts a filter on the system calls of one thread, and of all that
// it starts. Calls that match no rule are allowed. Those made by another
// architecture's convention, which would slip past the rules, fail with ENOSYS.
package seccomp

import (
	"errors"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// A Word is the offset of 32 bits of a call in struct seccomp_data, on a little-endian machine.
type Word uint32

const (
	number, arch Word = 0, 4
	// AddressLow and AddressHigh are the halves of the instruction's address.
	AddressLow, AddressHigh Word = 8, 12

	firstX32Call = 1 << 30
)

var native = map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]

// Argument is the low half of the nth, from 0.
func Argument(n int) Word { return Word(16 + 8*n) }

// A Test compares a word with a value.
type Test struct {
	word  Word
	how   bpf.JumpTest
	value uint32
}

func (w Word) Is(value uint32) Test     { return Test{w, bpf.JumpEqual, value} }
func (w Word) Below(value uint32) Test  { return Test{w, bpf.JumpLessThan, value} }
func (w Word) HasNone(bits uint32) Test { return Test{w, bpf.JumpBitsNotSet, bits} }
func (w Word) HasAny(bits uint32) Test  { return Test{w, bpf.JumpBitsSet, bits} }

// An Action is what becomes of a call.
type Action uint32

const (
	Allow  Action = unix.SECCOMP_RET_ALLOW
	Notify Action = unix.SECCOMP_RET_USER_NOTIF // it waits for the listener's answer
)

// Fail has the call return an error.
func Fail(errno unix.Errno) Action { return unix.SECCOMP_RET_ERRNO | Action(errno) }

// A Rule is a part of a filter. The first that matches decides.
type Rule []bpf.Instruction

// On returns the rule for a call that passes all the tests.
func On(call uint32, action Action, tests ...Test) Rule {
	return when(action, append([]Test{number.Is(call)}, tests...)...)
}

// Always returns the rule for every call that is left.
func Always(action Action) Rule { return when(action) }

// Table returns the rule that looks a call up by its number. It does not match those
// beyond the table. Neighbours that fare alike share their instructions, because the
// kernel compiles a filter for each clone.
func Table(actions []Action) Rule {
	rule := Rule{bpf.LoadAbsolute{Off: uint32(number), Size: 4}}
	for call, action := range actions {
		if next := call + 1; next == len(actions) || actions[next] != action {
			rule = append(rule, bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(next), SkipFalse: 1}, bpf.RetConstant{Val: uint32(action)})
		}
	}
	return rule
}

func when(action Action, tests ...Test) (rule Rule) {
	for i, t := range tests {
		rest := 2*(len(tests)-i-1) + 1
		rule = append(rule, bpf.LoadAbsolute{Off: uint32(t.word), Size: 4}, bpf.JumpIf{Cond: t.how, Val: t.value, SkipFalse: uint8(rest)})
	}
	return append(rule, bpf.RetConstant{Val: uint32(action)})
}

// Install filters the calling thread, which must be locked, and sets its
// no_new_privs. It returns the listener if the flags ask for one.
func Install(flags uintptr, rules ...Rule) (listener int, err error) {
	program, err := bpf.Assemble(slices.Concat(
		when(Fail(unix.ENOSYS), Test{arch, bpf.JumpNotEqual, native}),
		when(Fail(unix.ENOSYS), number.HasAny(firstX32Call)),
		slices.Concat(rules...), when(Allow),
	))
	if err := errors.Join(err, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
		return 0, err
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))}
	flags |= unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW // or older kernels would slow the processor down
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&filter)))
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}
