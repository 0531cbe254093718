package warden

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/seccomp"
)

// refusals are the calls that would reach other functions, hold memory where the
// warden cannot count it, or set up what a clone would lose. Most are refused as by
// a kernel that lacks them, which programs are ready for.
func refusals() []seccomp.Rule {
	absent, forbidden := seccomp.Fail(unix.ENOSYS), seccomp.Fail(unix.EPERM)
	newUsers := seccomp.Argument(0).HasAny(unix.CLONE_NEWUSER)
	rules := []seccomp.Rule{
		// Keyrings belong to a user, and all functions are one.
		seccomp.On(unix.SYS_KEYCTL, absent), seccomp.On(unix.SYS_ADD_KEY, absent), seccomp.On(unix.SYS_REQUEST_KEY, absent),
		// In a user namespace a function could mount a tmpfs of any size. A filter
		// cannot see clone3's flags, and libc uses clone without it.
		seccomp.On(unix.SYS_UNSHARE, forbidden, newUsers), seccomp.On(unix.SYS_CLONE, forbidden, newUsers), seccomp.On(unix.SYS_CLONE3, absent),
		// CRIU cannot save a ring, and one can hold files open unseen.
		seccomp.On(unix.SYS_IO_URING_SETUP, absent),
	}
	if runtime.GOARCH == "amd64" {
		// CRIU saves neither AMX's tiles nor the permission to use them, so a clone
		// would die of SIGILL. Libraries that are refused it use AVX-512.
		const archPrctl, requestPermission = 158, 0x1023
		rules = append(rules, seccomp.On(archPrctl, forbidden, seccomp.Argument(0).Is(requestPermission)))
	}
	return rules
}

// filtered runs start on a thread of its own, under the refusals. CRIU could not
// save a server if it were under a filter itself. It gives each clone the server's.
func filtered(start func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine
		if _, err := seccomp.Install(0, refusals()...); err != nil {
			done <- fmt.Errorf("installing a seccomp filter: %w", err)
			return
		}
		done <- start()
	}()
	return <-done
}
