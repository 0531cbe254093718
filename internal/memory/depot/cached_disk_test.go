package depot

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// smallDiskVariable tells the test below that it has a mount namespace of its own.
const smallDiskVariable = "DEPOT_TEST_SMALL_DISK"

func TestCacheGivesWayOnADiskThatFills(t *testing.T) {
	if os.Getenv(smallDiskVariable) == "" {
		t.Parallel()
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), smallDiskVariable+"=1")
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		out, err := cmd.CombinedOutput()
		testenv.Need(t, cmd.ProcessState != nil && cmd.ProcessState.ExitCode() != cannotMount, "user namespaces, to mount a small disk")
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}

	dir := t.TempDir()
	if unix.Mount("tmpfs", dir, "tmpfs", 0, "size=2g") != nil {
		os.Exit(cannotMount)
	}
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	resize := func(size string) { check(t, unix.Mount("", dir, "", unix.MS_REMOUNT, "size="+size)) }
	f := newPlainFleet(t, cachedBytes, 1, "a1", "a2")
	f.publisher("a1")
	n := f.start("a2", withCache, func(c *Config) { c.Dir = dir })

	n.cacheCopy(f.manifest, "a1")
	resize("1g") // the copy still fits, but takes from the space that others are due
	n.awaitEmptyCache()
	if limit := n.Cached().Limit; limit >= cachedBytes {
		t.Errorf("it offers %d bytes", limit)
	}

	resize("2g")
	n.cacheCopy(f.manifest, "a1")
	resize("6m")
	n.saveAnother(2) // fails unless the cached copy goes first
}
