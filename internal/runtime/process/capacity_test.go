package process_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestOnlyItsMemoryBoundsAServersFiles(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, "pass")
	fn.MemoryLimitBytes, fn.Timeout = 128<<20, time.Minute
	s := packaged(t, fn, artifact)
	s.grow = func(int64) bool { return true }
	in := s.replica(s.whole())
	expect(t, in, `for n in range(70_000): os.mknod(f"/tmp/{n}")`, "")
	expect(t, in, `own = int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0])
for n in range(70_000, 120 * 1024 - own): os.mknod(f"/tmp/{n}")`, "")
	select {
	case <-in.Retiring():
	case <-time.After(time.Minute):
		t.Error("an instance that is nearly full of files is not replaced")
	}
}

func TestServerHasDescriptorsForAConnectionOfEachStream(t *testing.T) {
	t.Parallel()
	var own unix.Rlimit
	testenv.Need(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &own) == nil && own.Max > 8192, "a limit of over 8,192 descriptors")
	s := warmUnruly(t, "pass")
	for _, in := range []runtime.Instance{s.clone(s.whole()), s.replica(s.whole())} {
		expect(t, in, `answer = len([os.dup(0) for _ in range(2 * 3000)])`, "6000")
	}
}

func TestCloneRunsHundredsOfForkedProcesses(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, `table = b"7" * (1 << 20)`)
	fn.MemoryLimitBytes, fn.Timeout = 1<<30, 2*time.Minute
	s := warm(t, fn, artifact)
	s.grow = func(int64) bool { return true }
	expect(t, s.clone(s.whole()), `wait, release = os.pipe()
for _ in range(300):
    if os.fork() == 0:
        os.close(release); os.read(wait, 1); os._exit(table[os.getpid() * 512] - 48)
os.close(release)
answer = sum(os.wait()[1] >> 8 for _ in range(300))`, "2100")
}
