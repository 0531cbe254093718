package process_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/opencontainers/cgroups"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/cgroup"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The parent runs the function's code too, so each call is tried in both.
func TestFunctionHasNoKeyringAndNoNamespacesOfItsOwn(t *testing.T) {
	const userKeyring, noRandomLayout = -4, 0x40000
	calls := map[string]syscall.Errno{
		fmt.Sprint(unix.SYS_KEYCTL, ",", unix.KEYCTL_GET_KEYRING_ID, ",", userKeyring, ",", 1): syscall.ENOSYS,
		fmt.Sprint(unix.SYS_ADD_KEY, ",0,0,0,0,", userKeyring):                                 syscall.ENOSYS,
		fmt.Sprint(unix.SYS_REQUEST_KEY, ",0,0,0,0"):                                           syscall.ENOSYS,
		fmt.Sprint(unix.SYS_UNSHARE, ",", unix.CLONE_NEWUSER):                                  syscall.EPERM,
		fmt.Sprint(unix.SYS_CLONE, ",", unix.CLONE_NEWUSER|unix.CLONE_FS, ",0,0,0,0"):          syscall.EPERM, // else EINVAL
		fmt.Sprint(unix.SYS_CLONE3, ",0,0"):                                                    syscall.ENOSYS,
		fmt.Sprint(unix.SYS_PKEY_ALLOC, ",0,0"):                                                syscall.ENOSYS, // a clone would lack the key
		fmt.Sprint(unix.SYS_IO_URING_SETUP, ",0,0"):                                            syscall.ENOSYS,

		// Without a filter, each of these works for any user or fails otherwise.
		fmt.Sprint(unix.SYS_UNSHARE, ",", unix.CLONE_FILES):                           syscall.EPERM,
		fmt.Sprint(unix.SYS_USERFAULTFD, ",1"):                                        syscall.EPERM,
		fmt.Sprint(unix.SYS_SETNS, ",-1,0"):                                           syscall.EPERM,
		fmt.Sprint(unix.SYS_KCMP, ",0,0,0,0,0"):                                       syscall.EPERM,
		fmt.Sprint(unix.SYS_PERF_EVENT_OPEN, ",0,0,0,0,0"):                            syscall.EPERM,
		fmt.Sprint(unix.SYS_MOVE_PAGES, ",0,0,0,0,0,0"):                               syscall.EPERM,
		fmt.Sprint(unix.SYS_PERSONALITY, ",", noRandomLayout):                         syscall.EPERM,
		fmt.Sprint(unix.SYS_SOCKET, ",", unix.AF_VSOCK, ",", unix.SOCK_STREAM, ",0"):  syscall.EPERM,
		fmt.Sprint(unix.SYS_SOCKET, ",", unix.AF_ALG, ",", unix.SOCK_SEQPACKET, ",0"): syscall.EPERM,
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
	s.grow = spareMemory // or the clone is replaced before it comes to its limit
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

func TestEachFunctionHasItsOwnUser(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = `import pwd; open("/tmp/mine", "w").close()`
	users := map[string]bool{"0": true}
	for _, fn.Name = range []string{"one", "another"} {
		s := warm(t, fn, artifact)
		in := s.clone(s.whole())
		expect(t, in, `answer = pwd.getpwuid(os.getuid()).pw_name, os.stat("/tmp/mine").st_uid == os.getuid() == os.getgid()`, "('function', True)")
		users[ask(t, in, python(`answer = os.getuid()`))] = true
	}
	if len(users) != 3 {
		t.Errorf("root and two functions are %v", users)
	}
}

// groupsOf returns the folders of a process's cgroups, by controller.
func groupsOf(pid int) map[string]string {
	names, folders := must(cgroups.ParseCgroupFile(fmt.Sprintf("/proc/%d/cgroup", pid))), map[string]string{}
	for _, controller := range []string{"memory", "pids", "cpu"} {
		if cgroups.IsCgroup2UnifiedMode() {
			folders[controller] = filepath.Join("/sys/fs/cgroup", strings.TrimSuffix(names[""], "/forktree-node"))
		} else {
			mount, root, _ := cgroups.FindCgroupMountpointAndRoot("", controller)
			folders[controller] = filepath.Join(mount, strings.TrimPrefix(names[controller], root))
		}
	}
	return folders
}

func TestEachInstanceHasACgroupBeneathTheNodes(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `pass`)
	testenv.Need(t, cgroup.Check() == nil, "cgroups that it may write to")
	img := s.whole()
	in, sibling := s.clone(img), s.clone(img)
	groups := groupsOf(in.PID())
	for controller, folder := range groups {
		if filepath.Dir(folder) != groupsOf(os.Getpid())[controller] || folder == groupsOf(sibling.PID())[controller] {
			t.Errorf("the clone's %s cgroup is %s", controller, folder)
		}
	}

	// Files in flight in a socket belong to no process, so only a cgroup sees them.
	_, err := in.Invoke(context.Background(), nil, python(`a, b = socket.socketpair()
for n in range(40):
    fd = os.memfd_create("hoard"); os.posix_fallocate(fd, 0, 10 << 20); socket.send_fds(a, [b"x"], [fd]); os.close(fd)`))
	if !errors.Is(err, runtime.ErrCrashed) || !strings.Contains(err.Error(), "memory_limit_mb") {
		t.Fatalf("hiding 400 MB, with a limit of 200: %v", err)
	}
	<-in.Gone()
	for _, folder := range groups {
		if _, err := os.Stat(folder); err == nil {
			t.Errorf("%s has outlived its clone", folder)
		}
	}

	limit := must(os.ReadFile(groupsOf(sibling.PID())["pids"] + "/pids.max"))
	if string(limit) != "1056\n" {
		t.Errorf("the clone may have %s tasks", limit)
	}
}
