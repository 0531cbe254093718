// Package sandbox confines the calling process, all its threads, for good.
//
// It is the second wall. WebAssembly keeps a guest inside its own memory; this
// limits what code that broke out could do. Such code is left with its memory
// and the descriptors it already has.
package sandbox

import (
	"fmt"
	"os"
	"runtime"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/landlock-lsm/go-landlock/landlock"
	landlocksys "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// HasLandlock reports whether the kernel offers Landlock. Without it Confine
// still works, but files stay readable until Seal.
func HasLandlock() bool {
	version, err := landlocksys.LandlockGetABIVersion()
	return err == nil && version > 0
}

// Confine takes away the file system, the network, other processes and all
// system calls but a few. It leaves one gap, which Seal closes: the process can
// open its own memory files again through /proc/self/fd, for reading, because
// wasmtime maps compiled code only by path.
func Confine() error {
	// A core file would put the heap, with its secrets, on disk.
	if err := unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}); err != nil {
		return fmt.Errorf("turning off core files: %w", err)
	}
	if err := landlock.V6.BestEffort().Restrict(); err != nil {
		return fmt.Errorf("applying Landlock: %w", err)
	}
	return install(seccomp.Policy{
		DefaultAction: seccomp.ActionErrno,
		Syscalls: []seccomp.SyscallGroup{
			{Action: seccomp.ActionAllow, Names: allowed},
			// A filter cannot see clone3's flags. This error makes libc use clone.
			{Action: seccomp.ActionErrno | seccomp.Action(unix.ENOSYS), Names: []string{"clone3"}},
			{Action: seccomp.ActionAllow, NamesWithCondtions: allowedWithArguments()},
		},
	})
}

// Seal follows Confine, and comes before any guest code runs. After it no path
// can be opened or examined.
func Seal() error {
	return install(seccomp.Policy{
		DefaultAction: seccomp.ActionAllow,
		Syscalls:      []seccomp.SyscallGroup{{Action: seccomp.ActionErrno, Names: []string{"openat", "statx", "seccomp"}}},
	})
}

func install(policy seccomp.Policy) error {
	// no_new_privs is set on one thread, which must be the one that installs
	// the filter. TSync then spreads both to the others.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: policy})
}

// allowed is what the Go runtime, libc and wasmtime need.
var allowed = []string{
	// descriptors that the process already has
	"read", "write", "recvmsg", "sendmsg", "ppoll", "pread64", "close", "fstat",
	// memory
	"mmap", "munmap", "mprotect", "mremap", "madvise", "brk", "membarrier", "userfaultfd",
	// threads and time
	"futex", "nanosleep", "clock_nanosleep", "clock_gettime", "restart_syscall", "sched_yield", "sched_getaffinity",
	"set_robust_list", "rseq", "getpid", "gettid", "getrandom", "exit", "exit_group",
	"epoll_create1", "epoll_ctl", "epoll_pwait", "eventfd2",
	// signals, which carry traps
	"rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sigaltstack",
	// until Seal
	"statx", "seccomp",
}

func allowedWithArguments() []seccomp.NameWithConditions {
	when := func(name string, argument uint32, is seccomp.Operation, value int) seccomp.NameWithConditions {
		return seccomp.NameWithConditions{Name: name, Conditions: []seccomp.Condition{{Argument: argument, Operation: is, Value: uint64(value)}}}
	}
	return []seccomp.NameWithConditions{
		when("clone", 0, seccomp.BitsSet, unix.CLONE_THREAD),
		when("tgkill", 0, seccomp.Equal, os.Getpid()),
		when("openat", 2, seccomp.Equal, unix.O_RDONLY|unix.O_CLOEXEC),
		when("prctl", 0, seccomp.Equal, unix.PR_SET_NO_NEW_PRIVS),
		when("fcntl", 1, seccomp.Equal, unix.F_GETFD),
		when("fcntl", 1, seccomp.Equal, unix.F_GETFL),
		when("fcntl", 1, seccomp.Equal, unix.F_SETFL),
		// A clone may ask for its faults to be reported, but not fill pages.
		when("ioctl", 1, seccomp.Equal, uffd.IoctlAPI),
		when("ioctl", 1, seccomp.Equal, uffd.IoctlRegister),
	}
}
