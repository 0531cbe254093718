package warden

import (
	"fmt"
	"runtime"
	"slices"

	"github.com/elastic/go-seccomp-bpf/arch"
	docker "github.com/moby/profiles/seccomp"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/seccomp"
)

var absent, forbidden = seccomp.Fail(unix.ENOSYS), seccomp.Fail(unix.EPERM)

// refusals come before the container profile. They are for calls that it forbids, and that
// programs do without more readily if the kernel seems to lack them.
func refusals() (rules []seccomp.Rule) {
	for _, call := range []uint32{unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY, unix.SYS_IO_URING_SETUP} {
		rules = append(rules, seccomp.On(call, absent))
	}
	return rules
}

// cloningRefusals are for calls that the profile allows, but that set up what a clone would lose.
func cloningRefusals() (rules []seccomp.Rule) {
	// A clone would lack a memory protection key, and Node.js would abort as it next compiled WebAssembly.
	rules = append(rules, seccomp.On(unix.SYS_PKEY_ALLOC, absent))
	// CRIU before 4.1 cannot save a pidfd. Go, Python and Rust try this call first, and without it wait for a child by its number.
	rules = append(rules, seccomp.On(unix.SYS_PIDFD_OPEN, absent))
	if runtime.GOARCH == "amd64" {
		// CRIU saves neither AMX's tiles nor the permission to use them, so a clone
		// would die of SIGILL. Libraries that are refused it use AVX-512.
		const archPrctl, requestPermission = 158, 0x1023
		rules = append(rules, seccomp.On(archPrctl, forbidden, seccomp.Argument(0).Is(requestPermission)))
	}
	return rules
}

// standInRules are for the user that runs an image in place of root, and owns all its
// files. Such images often hand files to another user and then become that one. Both
// steps succeed, and change nothing.
//
// CRIU puts the filter on a clone before it gives up root. So a call that names the
// account itself must really be made.
func standInRules(account Account) (rules []seccomp.Rule) {
	ignored := seccomp.Fail(0)
	unlessOwn := func(id uint32, calls ...uint32) {
		for _, call := range calls {
			rules = append(rules, seccomp.On(call, seccomp.Allow, seccomp.Argument(0).Is(id)), seccomp.On(call, ignored))
		}
	}
	unlessOwn(account.UID, unix.SYS_SETUID, unix.SYS_SETREUID, unix.SYS_SETRESUID)
	unlessOwn(account.GID, unix.SYS_SETGID, unix.SYS_SETREGID, unix.SYS_SETRESGID)
	calls := []uint32{unix.SYS_SETGROUPS, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT}
	if runtime.GOARCH == "amd64" {
		const chown, lchown = 92, 94
		calls = append(calls, chown, lchown)
	}
	for _, call := range calls {
		rules = append(rules, seccomp.On(call, ignored))
	}
	return rules
}

// containerRules are Docker's default profile, for a process with no capabilities.
// As under runc, a call that is newer than the profile seems not to exist.
func containerRules() ([]seccomp.Rule, error) {
	profile, err := docker.GetDefaultProfile(&specs.Spec{Process: &specs.Process{Capabilities: &specs.LinuxCapabilities{}}})
	if err != nil {
		return nil, err
	}
	native, err := arch.GetInfo("")
	if err != nil {
		return nil, err
	}
	var rules []seccomp.Rule
	var table []seccomp.Action
	for _, entry := range profile.Syscalls {
		action, tests, err := translate(entry)
		if err != nil {
			return nil, err
		}
		for _, name := range entry.Names {
			call, exists := native.SyscallNames[name]
			for exists && len(table) <= call {
				table = append(table, forbidden)
			}
			if exists && len(tests) > 0 {
				rules = append(rules, seccomp.On(uint32(call), action, tests...))
			} else if exists {
				table[call] = action
			}
		}
	}
	return append(rules, seccomp.Table(table), seccomp.Always(absent)), nil
}

// translate looks at the low half of an argument, which is all that the kernel reads
// of those that the profile names. It fails for whatever the profile has not needed so far.
func translate(entry specs.LinuxSyscall) (action seccomp.Action, tests []seccomp.Test, err error) {
	switch {
	case entry.Action == specs.ActAllow:
		action = seccomp.Allow
	case entry.Action == specs.ActErrno && entry.ErrnoRet != nil:
		action = seccomp.Fail(unix.Errno(*entry.ErrnoRet))
	default:
		return 0, nil, fmt.Errorf("the profile's action for %v is unknown", entry.Names)
	}
	for _, arg := range entry.Args {
		word, value := seccomp.Argument(int(arg.Index)), uint32(arg.Value)
		switch {
		case uint64(value) != arg.Value:
			return 0, nil, fmt.Errorf("the profile compares 64 bits of an argument of %v", entry.Names)
		case arg.Op == specs.OpEqualTo:
			tests = append(tests, word.Is(value))
		case arg.Op == specs.OpLessThan:
			tests = append(tests, word.Below(value))
		case arg.Op == specs.OpMaskedEqual && arg.ValueTwo == 0:
			tests = append(tests, word.HasNone(value))
		default:
			return 0, nil, fmt.Errorf("the profile's comparison for %v is unknown", entry.Names)
		}
	}
	return action, tests, nil
}

// installFilter is for the thread that starts the server. CRIU could not save a server
// if it were under a filter itself. It gives each clone the server's.
func installFilter(further []seccomp.Rule) error {
	rules, err := containerRules()
	if err == nil {
		_, err = seccomp.Install(0, slices.Concat(refusals(), further, rules)...)
	}
	if err != nil {
		return fmt.Errorf("installing a seccomp filter: %w", err)
	}
	return nil
}
