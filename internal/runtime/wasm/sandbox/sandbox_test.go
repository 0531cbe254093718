package sandbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime/wasm/sandbox"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The test binary runs again as an attacker with native code, as a guest would
// have after a bug in wasmtime. These variables tell it how.
const (
	stageVariable  = "SANDBOX_TEST_STAGE"  // free, confined or sealed
	attackVariable = "SANDBOX_TEST_ATTACK" // a key of attacks
	otherVariable  = "SANDBOX_TEST_OTHER"  // the path of another function's image, in the node
	scratchDir     = "SANDBOX_TEST_DIR"

	ownImage = 3 // its own image's descriptor
)

func open(path string, flags int) error {
	_, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
	return err
}

func call(number uintptr, a, b, c uintptr) error {
	_, _, errno := unix.Syscall(number, a, b, c)
	return errorOf(errno)
}

var attacks = map[string]struct {
	try func() error
	// harmless ones are also tried without the sandbox, to show that it is what stops them.
	harmless bool
}{
	"read a file":    {func() error { return open("/etc/passwd", unix.O_RDONLY) }, true},
	"create a file":  {func() error { return open(os.Getenv(scratchDir)+"/new", unix.O_WRONLY|unix.O_CREAT) }, true},
	"make a folder":  {func() error { return os.Mkdir(os.Getenv(scratchDir)+"/folder", 0o700) }, true},
	"another image":  {func() error { return open(os.Getenv(otherVariable), unix.O_RDONLY) }, true},
	"node's secrets": {func() error { return open(fmt.Sprintf("/proc/%d/environ", node), unix.O_RDONLY) }, true},
	"signal":         {func() error { return unix.Kill(node, 0) }, true},
	"signal thread":  {func() error { return unix.Tgkill(node, node, 0) }, true},
	"pidfd":          {func() error { _, err := unix.PidfdOpen(node, 0); return err }, false},
	"TCP socket":     {func() error { _, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0); return err }, true},
	"UDP socket":     {func() error { _, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0); return err }, true},
	"Unix socket":    {func() error { _, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0); return err }, true},
	"exec":           {func() error { return unix.Exec("/bin/true", []string{"true"}, nil) }, true},
	"outlive node":   {func() error { return unix.Prctl(unix.PR_SET_PDEATHSIG, 0, 0, 0, 0) }, true},
	"fork":           {func() error { return call(unix.SYS_CLONE, uintptr(unix.SIGCHLD), 0, 0) }, false},
	"ptrace":         {func() error { return unix.PtraceSeize(node) }, false},
	"io_uring": {func() error {
		var parameters [120]byte
		_, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
		return errorOf(errno)
	}, false},
	"image by write":    {func() error { _, err := unix.Write(ownImage, []byte{0}); return err }, false},
	"image by reopen":   {func() error { return open(fmt.Sprint("/proc/self/fd/", ownImage), unix.O_RDWR) }, false},
	"image by chmod":    {func() error { return unix.Fchmod(ownImage, 0o666) }, false},
	"image by truncate": {func() error { return unix.Ftruncate(ownImage, 0) }, false},
	"image by mmap": {func() error {
		_, err := unix.Mmap(ownImage, 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED)
		return err
	}, false},
	"image by mprotect": {onSharedPage(func(page []byte) error { return unix.Mprotect(page, unix.PROT_WRITE) }), false},
	"image by madvise":  {onSharedPage(func(page []byte) error { return unix.Madvise(page, unix.MADV_REMOVE) }), false},
	"image by userfaultfd": {func() error {
		const uffdioZeropage = 0xc020aa04
		if err := call(unix.SYS_IOCTL, ownImage, uffdioZeropage, 0); !errors.Is(err, unix.ENOTTY) {
			return err
		}
		return nil // the call got past the filter
	}, true},
}

var node = os.Getppid()

func errorOf(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

func onSharedPage(try func([]byte) error) func() error {
	return func() error {
		page, err := unix.Mmap(ownImage, 0, 4096, unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		return try(page)
	}
}

func TestMain(m *testing.M) {
	stage := os.Getenv(stageVariable)
	if stage == "" {
		os.Exit(m.Run())
	}
	runtime.LockOSThread()
	var err error
	if stage != "free" {
		err = sandbox.Confine()
	}
	if stage == "sealed" && err == nil {
		err = sandbox.Seal()
	}
	if err != nil {
		panic(err)
	}
	// The attack comes from another thread than the one that confined.
	outcome := make(chan error)
	go func() { outcome <- attacks[os.Getenv(attackVariable)].try() }()
	if err := <-outcome; err != nil {
		fmt.Print("refused: ", err)
	}
	unix.Exit(0)
}

func TestAttacksAreRefused(t *testing.T) {
	testenv.Need(t, sandbox.HasLandlock(), "Landlock")
	contents, memory := imagetest.Synthetic(1, 1<<20, 0.5)
	own := imagetest.New(t, contents)
	contents, _ = imagetest.Synthetic(2, 1<<20, 0.5)
	other := imagetest.New(t, contents)

	for name, attack := range attacks {
		for _, stage := range []string{"free", "confined", "sealed"} {
			if stage == "free" && !attack.harmless {
				continue
			}
			cmd := exec.Command("/proc/self/exe")
			cmd.ExtraFiles = []*os.File{own.MemoryFile()}
			cmd.Env = []string{
				stageVariable + "=" + stage, attackVariable + "=" + name, scratchDir + "=" + t.TempDir(),
				fmt.Sprintf("%s=/proc/%d/fd/%d", otherVariable, os.Getpid(), other.MemoryFile().Fd()),
			}
			output, err := cmd.CombinedOutput()
			if refused := bytes.HasPrefix(output, []byte("refused: ")); err != nil || refused != (stage != "free") {
				t.Errorf("%s, when %s: %q, %v", name, stage, output, err)
			}
		}
	}
	if after, _ := io.ReadAll(io.NewSectionReader(own.MemoryFile(), 0, int64(len(memory)))); !bytes.Equal(after, memory) {
		t.Error("the shared image was changed")
	}
}
