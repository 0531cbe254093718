package process_test

import (
	"fmt"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/cgroup"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func spareMemory(int64) bool { return true }

func awaitRetiring(t *testing.T, in runtime.Instance) {
	t.Helper()
	select {
	case <-in.Retiring():
	case <-in.Gone():
		t.Fatal("the clone was killed")
	case <-time.After(time.Minute):
		t.Fatal("the clone is not replaced")
	}
}

// The unruly server's limit is 200 MB.
func TestGrowingCloneIsReplacedBeforeItIsKilled(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `seats = b"7" * (100 << 20); carts = []`)
	s.grow = spareMemory
	in := s.clone(s.whole())
	expect(t, in, `answer = seats.count(b"8")`, "0")
	expect(t, in, `carts.append(b"x" * (150 << 20)); time.sleep(1)`, "")
	if poll.Closed(in.Retiring()) {
		t.Fatal("the snapshot's memory is counted as the clone's own")
	}
	expect(t, in, `carts.append(b"x" * (32 << 20)); time.sleep(1); answer = "finished"`, "finished")
	awaitRetiring(t, in)
}

func TestNodeJSIsToldItsMemoryLimit(t *testing.T) {
	t.Parallel()
	node := testenv.Tool(t, "node")
	s := warmUnruly(t, "import subprocess")
	const heapLimit = `answer = int(subprocess.check_output([%q, "-p", "require('v8').getHeapStatistics().heap_size_limit"])) >> 20 < 500`
	s.grow = spareMemory
	expect(t, s.clone(s.whole()), fmt.Sprintf(heapLimit, node), "True")
}

func TestChildDoesNotCountAsACopyOfItsParent(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "kept = []")
	s.grow = spareMemory
	in := s.clone(s.whole())
	expect(t, in, `kept.append(b"x" * (120 << 20))`, "")
	expect(t, in, `
for _ in range(3):
    if os.fork() == 0:
        time.sleep(1); os._exit(0)
answer = [os.wait()[1] for _ in range(3)]`, "[0, 0, 0]")
	// This child shares its parent's memory, and waits to open a pipe before it runs its program.
	expect(t, in, `import subprocess
os.mkfifo("/tmp/gate"); opener = subprocess.Popen("sleep 1; : >/tmp/gate", shell=True)
child = os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "/tmp/gate", os.O_RDONLY, 0)])
answer = os.waitpid(child, 0)[1], opener.wait()`, "(0, 0)")
	if poll.Closed(in.Retiring()) {
		t.Error("the clone is replaced")
	}
}

func TestThreadsStacksDoNotCountUntilTheyAreUsed(t *testing.T) {
	t.Parallel()
	testenv.Need(t, cgroup.Check() == nil, "cgroups")
	s := warmUnruly(t, "import threading; threading.stack_size(8 << 20)")
	s.grow = spareMemory
	expect(t, s.clone(s.whole()), `done = threading.Event()
for _ in range(600): threading.Thread(target=done.wait).start()
answer = threading.active_count() > 600; done.set()`, "True")
}

func TestClonesFilesCountAsItsMemory(t *testing.T) {
	t.Parallel()
	const size = 60 << 20
	for name, before := range map[string]string{
		"tmp":            `with open("/tmp/catalogue", "wb") as f: [f.write(b"x" * (1 << 20)) for _ in range(60)]`,
		"shared mapping": `shared = mmap.mmap(-1, 60 << 20); [shared.write(b"x" * (1 << 20)) for _ in range(60)]`,
	} {
		for budget, bytes := range map[string]int64{"default": manifest.DefaultDirtyBudgetBytes, "firm": 20 << 20} {
			t.Run(name+" "+budget, func(t *testing.T) {
				s := warmWithSamples(t, before, func(fn *manifest.Function) { fn.DirtyBudgetBytes = bytes }, "")
				if got := s.fit().CopyBytes; got < size || got > size*3/2 {
					t.Errorf("a clone with %d MB in files is said to need %d", size>>20, got>>20)
				}
				in := s.clone(s.whole())
				expect(t, in, `time.sleep(1)`, "")
				expect(t, in, `open("/tmp/uploads", "wb").writelines(b"x" * (1 << 20) for _ in range(60))`, "")
				awaitRetiring(t, in)
			})
		}
	}
	t.Run("the node's copies", func(t *testing.T) {
		s := warmUnruly(t, `open("/tmp/catalogue", "wb").writelines(b"x" * (1 << 20) for _ in range(60))`)
		if got := image.Footprint(s.whole().Manifest()); got < 2*size {
			t.Errorf("with %d MB in files, packed and unpacked, an image is said to need %d", size>>20, got>>20)
		}
	})
	t.Run("image", func(t *testing.T) {
		s := warmImage(t, v1.Config{}, `log = open("/catalogue", "wb"); [log.write(b"x" * (1 << 20)) for _ in range(60)]`)
		if got := s.fit().CopyBytes; got < size {
			t.Errorf("a clone with %d MB in files is said to need %d", size>>20, got>>20)
		}
	})
}

func TestCloneThatReapsNoChildrenIsReplacedInTime(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "")
	s.grow = spareMemory
	in := s.clone(s.whole())
	expect(t, in, `for _ in range(600): os.posix_spawn("/bin/true", ["true"], {})`, "")
	awaitRetiring(t, in)
}

// PHP's exec("notify &") leaves such an orphan, which a machine's init would reap.
func TestOrphansOfRequestsDoNotUseUpAServersTasks(t *testing.T) {
	t.Parallel()
	t.Run("parent", func(t *testing.T) {
		fn, artifact := processtest.Unruly(t)
		fn.Sample.Body, fn.WarmupRequests, fn.WarmupTimeout = `assert os.system("true &") == 0`, 1200, 5*time.Minute
		s := warm(t, fn, artifact)
		expect(t, s.clone(s.whole()), `answer = os.system("true &")`, "0")
	})
	t.Run("clone", func(t *testing.T) {
		s := warmUnruly(t, daemon+"; ours.settimeout(20)")
		s.grow, s.fn.Timeout = spareMemory, 2*time.Minute
		in := s.clone(s.whole())
		expect(t, in, `
os.system("for i in $(seq 100); do (true &); done")
adopts, until = ctypes.c_int(1), time.monotonic() + 30
while adopts and time.monotonic() < until:
    time.sleep(0.05); libc.prctl(37, ctypes.byref(adopts)) # PR_GET_CHILD_SUBREAPER
answer = os.system("for i in $(seq 1200); do (true &) || exit 1; done")`, "0")
		expect(t, in, `ours.send(b"here"); answer = ours.recv(9)`, "b'here'")
		select {
		case <-in.Retiring():
			t.Error("the clone is replaced")
		default:
		}
	})
}

func TestDaemonThatStartsAfterManyOrphansIsCloned(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"], fn.WarmupRequests, fn.WarmupTimeout = "import itertools; samples = itertools.count()", 100, 5*time.Minute
	fn.Sample.Body = `os.system("sleep 1000 &" if next(samples) == 90 else "true &")`
	s := warm(t, fn, artifact)
	if ask(t, s.clone(s.whole()), python(`answer = os.system("grep -qsx sleep /proc/*/comm")`)) != "0" {
		t.Errorf("the deploy passed, and a clone lacks the daemon")
	}
}
