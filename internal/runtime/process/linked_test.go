package process_test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

const ownOptVariable = "FORKTREE_TEST_OWN_OPT"

// The second node has the same file, where its name leads by a link.
func TestCloneRunsOnANodeThatHasItsRuntimeBehindALink(t *testing.T) {
	t.Parallel()
	processtest.Need(t, "unruly")
	_, err := os.Stat("/opt")
	testenv.Need(t, err == nil, "/opt")
	if os.Getenv(ownOptVariable) == "" {
		node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		node.Env, node.SysProcAttr = append(os.Environ(), ownOptVariable+"=1"), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		if said, err := node.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	if err := unix.Mount("tmpfs", "/opt", "tmpfs", 0, "mode=755"); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Mkdir("/opt/tool", 0o755), os.WriteFile("/opt/tool/data", []byte("same"), 0o644)); err != nil {
		t.Fatal(err)
	}
	s := warmUnruly(t, `os.chdir("/opt/tool"); held = open("data"); mapped = mmap.mmap(held.fileno(), 4, prot=mmap.PROT_READ)`)
	if err := errors.Join(os.Rename("/opt/tool", "/opt/tool-1.2"), os.Symlink("tool-1.2", "/opt/tool")); err != nil {
		t.Fatal(err)
	}
	s.Runtime = newRuntime(t)
	expect(t, s.clone(s.whole()), `answer = held.read(), mapped[:]`, "('same', b'same')")
}
