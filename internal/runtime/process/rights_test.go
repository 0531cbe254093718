package process_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// inFolderAndImage runs a test with the unruly server as each.
func inFolderAndImage(t *testing.T, before string, test func(*testing.T, manifest.Function, []byte)) {
	t.Run("folder", func(t *testing.T) {
		fn, artifact := processtest.Unruly(t)
		fn.Env["BEFORE"] = before
		test(t, fn, artifact)
	})
	t.Run("image", func(t *testing.T) {
		fn, bundle := unrulyImage(t, v1.Config{}, before)
		test(t, fn, bundle)
	})
}

func refusedFor(reason string) func(*testing.T, manifest.Function, []byte) {
	return func(t *testing.T, fn manifest.Function, artifact []byte) {
		t.Helper()
		_, closer, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil)
		if err == nil {
			closer.Close()
		}
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
}

// ownFilter has the server add a seccomp filter under which some calls return an error's number without being made.
func ownFilter(errno unix.Errno, calls ...int) string {
	return fmt.Sprintf(`import struct
program = [(0x20, 0, 0, 0)]
for number in map(int, %q.strip("[]").split()):
    program += [(0x15, 0, 1, number), (6, 0, 0, 0x50000 + %d)]
program += [(6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in program))
header = ctypes.create_string_buffer(struct.pack("HP", len(program), ctypes.addressof(code)))
call("prctl", 22, 2, ctypes.addressof(header), 0, 0)`, fmt.Sprint(calls), errno)
}

func TestFilterThatWouldLeaveClonesRootIsRefused(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, ownFilter(0, unix.SYS_SETRESUID, unix.SYS_SETRESGID, unix.SYS_CAPSET), refusedFor("does not always allow setresuid"))
}

// CRIU adds the second filter under the first, by another call than the server used.
func TestFilterThatActsOnTheRestoringOfALaterOneIsRefused(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fakesSeccomp, harmless := ownFilter(0, unix.SYS_SECCOMP), ownFilter(unix.EDOM, unix.SYS_MKDIRAT)
	fn.Env["BEFORE"] = fakesSeccomp + "\n" + harmless
	refusedFor("does not always allow seccomp")(t, fn, artifact)

	s := warmUnruly(t, harmless+"\n"+fakesSeccomp)
	expect(t, s.clone(s.whole()), `os.mkdir("new", dir_fd=os.open("/tmp", 0))`, fmt.Sprintf("OSError %d", unix.EDOM))
}

func TestClonesKeepAHarmlessFilterOfTheServers(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, ownFilter(unix.EDOM, unix.SYS_MKDIRAT), func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := warm(t, fn, artifact)
		expect(t, s.clone(s.whole()), `os.mkdir("new", dir_fd=os.open("/tmp", 0))`, fmt.Sprintf("OSError %d", unix.EDOM))
	})
}

func TestClonesHaveNoneOfTheirNodesGroups(t *testing.T) {
	t.Parallel()
	processtest.Need(t, "unruly")
	const group = 4242
	if groups, _ := os.Getgroups(); len(groups) == 1 && groups[0] == group {
		s := warmUnruly(t, "pass")
		expect(t, s.clone(s.whole()), `answer = os.getgroups()`, "[]")
		return
	}
	node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	node.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Groups: []uint32{group}}}
	if said, err := node.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

// The name leads to the file at the checkpoint. At a restore the working folder is still CRIU's, and it leads to the warden's memory.
func TestRootFollowsNoLinkOfTheServers(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, `for folder in "/tmp/d", "/tmp/x/a/b", "/tmp/x/proc/1":
    os.makedirs(folder)
os.chdir("/tmp/x/a/b")
held = os.open("/tmp/d/file", os.O_RDWR | os.O_CREAT, 0o600)
os.link("/tmp/d/file", "/tmp/x/proc/1/mem")
os.unlink("/tmp/d/file")
os.symlink(f"/proc/{os.getpid()}/cwd/../../proc/1/mem", "/tmp/d/file (deleted)")`, refusedFor("symbolic links"))
}

func TestSocketWhoseNameLeadsOutOfTheServersFoldersIsRefused(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, `os.makedirs("/tmp/a/b/etc/x"); os.makedirs("/tmp/a/b/c/d"); os.symlink("a/b/c/d", "/tmp/link")
unix = socket.socket(socket.AF_UNIX); unix.bind("/tmp/link/../../etc/hosts"); unix.listen()
os.unlink("/tmp/link"); os.mkdir("/tmp/link")`, refusedFor("leads to /etc/hosts"))
}

func TestSocketsAndFilesBehindHarmlessLinksAreCloned(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, `home = "/app" if os.access("/app", os.W_OK) else "/tmp"
os.chdir(home); os.mkdir("v1"); os.symlink("v1", "current")
names = [home + "/current/a", "v1/c", "/dev/shm/d"]
listeners = [socket.create_server(name, family=socket.AF_UNIX) for name in names]
held = open("current/file", "w")`, func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := warm(t, fn, artifact)
		expect(t, s.clone(s.whole()), `held.write("kept"); held.flush()
answer = [socket.socket(socket.AF_UNIX).connect_ex(name) for name in names], open("current/file").read()`, "([0, 0, 0], 'kept')")
	})
}

// The stray is the warden's child, so it is not in the checkpoint and does not stop with it.
func TestNoStrayRunsWhileTheServersFilesArePacked(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `heap, server = os.urandom(32 << 20), os.getpid()
open("/tmp/first", "wb").write(bytes(32 << 20)); open("/tmp/second", "w").write("as it was")
call("prctl", 36, 0, 0, 0, 0) # PR_SET_CHILD_SUBREAPER
if os.fork() == 0:
    if os.fork() == 0:
        while open(f"/proc/{server}/stat").read().rsplit(")", 1)[1].split()[0] != "T":
            time.sleep(0.002)
        watch = call("inotify_init")
        libc.inotify_add_watch(watch, b"/tmp/first", 1) # IN_ACCESS
        os.read(watch, 4096)
        open("/tmp/second", "w").write("different")
    os._exit(0)
os.wait()`)
	expect(t, s.clone(s.whole()), `answer = open("/tmp/second").read()`, "as it was")
}

func TestFileThatWouldShowRootsViewOfTheKernelIsRefused(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"/proc/kallsyms", "/proc/thread-self/pagemap", "/proc/self/stack"} {
		inFolderAndImage(t, fmt.Sprintf(`held = open(%q, "rb")`, name), refusedFor("would then show the machine's addresses"))
	}
}

func TestClonesKeepFilesOfEveryKindThatTheirParentHeld(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, `import select, multiprocessing
open("/proc/kallsyms").close()
held = [open(name, "rb") for name in ["/proc/meminfo", "/proc/self/stat", "/proc/self/maps", "/proc/net/dev", "/dev/urandom", "server.py"]]
held += [open("/dev/stdout", "w"), os.open("/dev/stderr", os.O_RDWR), os.dup(3), os.openpty(), os.pipe(), select.epoll(), os.eventfd(0), multiprocessing.Lock()]
held += [os.open("/usr", os.O_PATH), os.open("/tmp", os.O_TMPFILE | os.O_RDWR), mmap.mmap(-1, PAGE), os.memfd_create("a / b")]
os.mkfifo("/tmp/fifo"); held.append(os.open("/tmp/fifo", os.O_RDWR))
for flags in mmap.MAP_PRIVATE, mmap.MAP_SHARED:
    held.append(call("mmap", 0, 3*PAGE, 3, flags, os.open("/dev/zero", os.O_RDWR), 0))
    for n, name in enumerate([b"/tmp/a [b] c", b"/dev/shm/a", b"/tmp/" + b"long" * 60, b"/tmp/deleted\xff"]):
        fd = os.open(name, os.O_RDWR | os.O_CREAT); os.ftruncate(fd, 8*PAGE)
        at = call("mmap", 0, 4*PAGE, 3, flags, fd, PAGE); ctypes.memset(at, 1, 1)
        call("mprotect", at + PAGE, PAGE, 1); call("madvise", at + 3*PAGE, PAGE, mmap.MADV_RANDOM)
    os.unlink(name)
os.mkdir("/tmp/gone"); os.chdir("/tmp/gone"); os.rmdir("/tmp/gone")
if os.fork() == 0:
    time.sleep(1e8)`, func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := warm(t, fn, artifact)
		expect(t, s.clone(s.whole()), `answer = held[0].read(8)`, "b'MemTotal'")
	})
}
