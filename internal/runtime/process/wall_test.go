package process_test

import (
	"context"
	"errors"
	"fmt"
	goruntime "runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime"
)

// The parent runs the function's code too, so each call is tried in both.
func TestFunctionHasNoKeyringAndNoNamespacesOfItsOwn(t *testing.T) {
	const userKeyring = -4
	calls := map[string]syscall.Errno{
		fmt.Sprint(unix.SYS_KEYCTL, ",", unix.KEYCTL_GET_KEYRING_ID, ",", userKeyring, ",", 1): syscall.ENOSYS,
		fmt.Sprint(unix.SYS_ADD_KEY, ",0,0,0,0,", userKeyring):                                 syscall.ENOSYS,
		fmt.Sprint(unix.SYS_REQUEST_KEY, ",0,0,0,0"):                                           syscall.ENOSYS,
		fmt.Sprint(unix.SYS_UNSHARE, ",", unix.CLONE_NEWUSER):                                  syscall.EPERM,
		fmt.Sprint(unix.SYS_CLONE, ",", unix.CLONE_NEWUSER|unix.CLONE_FS, ",0,0,0,0"):          syscall.EPERM, // else EINVAL
		fmt.Sprint(unix.SYS_CLONE3, ",0,0"):                                                    syscall.ENOSYS,
		fmt.Sprint(unix.SYS_IO_URING_SETUP, ",0,0"):                                            syscall.ENOSYS,
	}
	before := `
def attempt(*args):
    try:
        return call("syscall", *args)
    except OSError as error:
        return f"OSError {error.errno}"
in_parent = {}
`
	if goruntime.GOARCH == "amd64" {
		calls["158,0x1023,18"] = syscall.EPERM // asks for AMX
	}
	for call := range calls {
		before += fmt.Sprintf("in_parent[%s] = attempt(%[1]s)\n", call)
	}
	s := warmUnruly(t, before)
	in := s.clone(s.whole())
	for call, errno := range calls {
		expect(t, in, fmt.Sprintf("answer = in_parent[%s]", call), refused(errno))
		expect(t, in, fmt.Sprintf("answer = attempt(%s)", call), refused(errno))
	}
}

// Each way takes MB of memory, against a limit of 200, and leaves little of it mapped.
func TestMemoryInNamelessFilesCountsAgainstTheLimit(t *testing.T) {
	s := warmUnruly(t, `kept = []; libc.shmat.restype = ctypes.c_long`)
	img := s.whole()
	for name, hoard := range map[string]string{
		"memfd": `fd = os.memfd_create("hoard")
for n in range(MB): os.write(fd, bytes(1 << 20))`,
		"mapped memfd": `for n in range(MB):
    fd = os.memfd_create("hoard"); os.write(fd, bytes(1 << 20))
    call("mmap", 0, PAGE, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, 0); os.close(fd)`,
		"shared anonymous": `for n in range(MB):
    m = mmap.mmap(-1, 1 << 20); m.write(bytes(1 << 20)); m.madvise(mmap.MADV_DONTNEED); kept.append(m)`,
		"System V": `for n in range(MB):
    at = call("shmat", call("shmget", 0, 1 << 20, 0o600), 0, 0); ctypes.memset(at, 1, 1 << 20); call("shmdt", at)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			in := s.clone(img)
			expect(t, in, "MB = 100\n"+hoard+"\ntime.sleep(1.5)", "")
			_, err := in.Invoke(context.Background(), nil, python("MB = 150\n"+hoard+"\ntime.sleep(30)"))
			if !errors.Is(err, runtime.ErrCrashed) || !strings.Contains(err.Error(), "memory_limit_mb") {
				t.Errorf("got %v", err)
			}
		})
	}
}
