package process_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
)

// The kernel writes a signal's frame as soon as CRIU lets go of a thread. This stack ends in the middle of a page.
func TestSignalsThatComeAsACloneIsRestoredSpoilNoPage(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import signal, struct
stack = ctypes.create_string_buffer(struct.pack("PiN", base + 496*PAGE, 0, 16*PAGE - 512))
call("sigaltstack", ctypes.addressof(stack), 0)
for _ in range(4):
    if os.fork() == 0:
        time.sleep(1e8)
for number in signal.SIGCHLD, signal.SIGALRM:
    signal.signal(number, lambda *_: None)
signal.alarm(3600)`)
	for n := range 8 {
		lazy, _ := s.lazy()
		if n%2 == 1 { // a touch would leave a page of zeros in a sparse image
			lazy = imagetest.Empty(t, s.contents)
			lazy.FeedCode()
			lazy.FeedFaults()
		}
		in := s.clone(lazy.Image)
		expect(t, in, `answer = look(0, 496), set(area[512*PAGE - 512:512*PAGE]) == {1 + 511 % 251}, look(512, 512)`, "('intact', True, 'intact')")
		if lazy.FeedAll(); lazy.Image.Err() != nil {
			t.Error(lazy.Image.Err())
		}
		in.Kill()
	}
}

// lowHeap is the lowest mapping, so its addresses and its offsets in the image agree within a huge page.
const lowHeap = `LOW, LENGTH = 2 << 20, 2 << 20
call("mmap", LOW, LENGTH, 3, 0x100022, -1, 0)
ctypes.memset(LOW, 7, LENGTH)
def attempt(*args):
    try:
        return call(*args) and 0
    except OSError as error:
        return error.errno`

func TestAdviceOnMemoryShowsNoPageThatHasNotComeOrWasFreed(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, lowHeap)
	lazy, _ := s.lazy()
	in := s.clone(lazy.Image)
	expect(t, in, `attempt("madvise", LOW, LENGTH, 25) # MADV_COLLAPSE
answer = set(ctypes.string_at(LOW, LENGTH))`, "{7}")
	expect(t, in, `answer = {attempt("madvise", LOW, PAGE, advice) for advice in [5, 25, 26, 99, 104, 1 << 20]}`, "{22}")
	// A guard that is taken away leaves zeros.
	expect(t, in, `failed = attempt("madvise", base, PAGE, 102); attempt("madvise", base, PAGE, 103)
answer = look(0, 1) == ("intact" if failed else "zeros")`, "True")

	whole := imagetest.EmptyDense(t, s.contents, true)
	whole.FeedAll()
	expect(t, s.clone(whole.Image), `call("madvise", LOW, PAGE, mmap.MADV_DONTNEED); attempt("madvise", LOW, LENGTH, 25)
answer = set(ctypes.string_at(LOW, PAGE)), set(ctypes.string_at(LOW + PAGE, LENGTH - PAGE))`, "({0}, {7})")
}

func TestPagesThatTheKernelMappedAheadAreStillFreed(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `MB = 1 << 20
HEAP = call("mmap", 1027 * MB, 20 * MB, 3, 0x100022, -1, 0)
call("madvise", HEAP, 20 * MB, mmap.MADV_HUGEPAGE)
ctypes.memset(HEAP, 7, 20 * MB)`)
	in := s.clone(s.onStandby())
	expect(t, in, `with open("/proc/self/smaps") as table:
    words = ("\n" + table.read()).split(f"\n{HEAP:x}-")[1].split()
answer = (int(words[2], 16) - HEAP) % (2 * MB), int(words[words.index("Rss:") + 1]) >> 10`, "(0, 20)")
	expect(t, in, `call("madvise", HEAP + 4*MB, 4*MB, mmap.MADV_DONTNEED)
ctypes.memset(HEAP + 10*MB, 8, 1)
if os.fork() == 0:
    call("madvise", HEAP + 12*MB, MB, mmap.MADV_DONTNEED)
    os._exit(max(ctypes.string_at(HEAP + 4*MB, 4*MB) + ctypes.string_at(HEAP + 12*MB, MB)))
answer = os.wait()[1], set(ctypes.string_at(HEAP + 4*MB, 4*MB)), sorted(set(ctypes.string_at(HEAP + 8*MB, 12*MB)))`, "(0, {0}, [7, 8])")
}

func TestMemoryCallsThatFailLeaveEveryByte(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T) {
		s := warmUnruly(t, lowHeap+"\nimport resource, threading")
		lazy, _ := s.lazy()
		in := s.clone(lazy.Image)
		expect(t, in, `answer = attempt("madvise", base, 64*PAGE, mmap.MADV_FREE) == 0 or look(0, 64) == "intact"`, "True")
		const failingMap = `limit = resource.getrlimit(resource.RLIMIT_AS)
resource.setrlimit(resource.RLIMIT_AS, (1 << 20, limit[1]))
failure = attempt("mmap", LOW + LENGTH - %d, %[1]d, 3, 0x32, -1, 0)
resource.setrlimit(resource.RLIMIT_AS, limit)
answer = failure, set(ctypes.string_at(LOW + LENGTH - %[1]d, %[1]d))`
		expect(t, in, fmt.Sprintf(failingMap, 512<<10), "(12, {7})")
		// The same, where a mapping has tried to grow.
		expect(t, in, `attempt("mremap", LOW, LENGTH // 4, LENGTH * 3 // 4, 0)`, "")
		expect(t, in, fmt.Sprintf(failingMap, 1<<20), "(12, {7})")
		expect(t, in, `sealed = attempt("syscall", 462, base + 199*PAGE, PAGE, 0) == 0 # mseal
answer = not sealed or attempt("munmap", base + 128*PAGE, 72*PAGE) != 0 and look(128, 72) == "intact"`, "True")

		// Another thread counts in the pages meanwhile.
		for _, failing := range []string{`"madvise", LOW, LENGTH, 18`, `"mremap", LOW, LENGTH, 2 * LENGTH, 0x101`, `"mremap", LOW, LENGTH, LENGTH, 3, LOW + PAGE`} {
			expect(t, s.clone(s.whole()), fmt.Sprintf(`global counts, caller
counts = (ctypes.c_long * (LENGTH // 8)).from_address(LOW)
start, rounds = counts[0], 0
caller = threading.Thread(target=lambda: [attempt(%s) for _ in range(100)])
caller.start()
while caller.is_alive():
    for i in range(0, len(counts), PAGE // 8):
        counts[i] += 1
    rounds += 1
answer = set(counts[::PAGE // 8]) == {start + rounds}`, failing), "True")
		}
	})
}

// A socket can refer to the pages that a server has given it for longer than the server lives, and nothing shows that.
func TestImageThatAServerHasMappedIsNotGivenToAnother(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "pass")
	img := s.whole()
	in := s.clone(img)
	in.Kill()
	<-in.Gone()
	if size := img.Manifest().MemoryBytes; img.Suits(size, size) {
		t.Error("it is offered for overwriting")
	}
	if blank := img.Recycle(); blank != nil {
		blank.Close()
		t.Error("its memory was recycled")
	}
}

func TestCloneThatMakesItsUserfaultfdBlockStillEnds(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "pass")
	in := s.clone(s.whole())
	expect(t, in, `control = socket.socket(fileno=os.dup(3)).recvmsg(1, 256, socket.MSG_PEEK)[1]
for fd in memoryview(control[0][2]).cast("i"):
    os.set_blocking(fd, True)`, "")
	time.AfterFunc(2*time.Second, in.Kill)
	in.Invoke(t.Context(), nil, python(`mmap.mmap(-1, PAGE, flags=mmap.MAP_PRIVATE).resize(2*PAGE)`)) // it may wait until it is killed
	select {
	case <-in.Gone():
	case <-time.After(time.Minute):
		panic("a clone that was killed has not gone") // closing the runtime would wait for it too
	}
}

// evict has the kernel take a range out of a clone's page table, as it does before it swaps pages out.
// It leaves alone what another process maps, so the node's own mappings of images go first.
func evict(t *testing.T, pid int, start, length uintptr) {
	for line := range strings.Lines(string(must(os.ReadFile("/proc/self/maps")))) {
		var from, to uintptr
		var mode string
		if fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); strings.Contains(line, "memfd:forktree-memory") && strings.HasSuffix(mode, "s") {
			unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_DONTNEED)
		}
	}
	clone := must(unix.PidfdOpen(pid, 0))
	defer unix.Close(clone)
	area := [2]uintptr{start, length}
	if _, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(clone), uintptr(unsafe.Pointer(&area)), 1, unix.MADV_PAGEOUT, 0, 0); errno != 0 {
		t.Skip("the kernel does not evict pages on request: ", errno)
	}
}

func TestFailedUnmapKeepsEvictedPagesThatAMappingTriedToGrowOver(t *testing.T) {
	s := warmUnruly(t, lowHeap+"\nimport resource")
	for name, growth := range map[string]string{
		"in place":  `attempt("mremap", LOW, LENGTH // 4, LENGTH * 3 // 4, 0)`,
		"moving":    `call("mremap", call("mremap", LOW, LENGTH // 4, LENGTH * 3 // 4, 1), LENGTH * 3 // 4, LENGTH // 4, 3, LOW)`,
		"failing":   `attempt("mremap", LOW, LENGTH // 4, LENGTH * 3 // 4, 0x101)`,
		"witnessed": `attempt("mremap", LOW, LENGTH // 2, LENGTH * 3 // 4, 0x101)`,
		"a child's": `os.fork() or os._exit(attempt("mremap", LOW, LENGTH // 4, LENGTH * 3 // 4, 1)); os.wait()`,
		"anonymous": `call("mremap", call("mmap", LOW - PAGE, PAGE, 3, 0x100022, -1, 0), PAGE, LENGTH, 1)`,
	} {
		t.Log(name)
		lazy := imagetest.Empty(t, s.contents)
		lazy.FeedCode()
		lazy.FeedFaults()
		in := s.clone(lazy.Image)
		expect(t, in, growth+"\nctypes.string_at(LOW, LENGTH)", "")
		evict(t, in.PID(), 3<<20, 1<<20)
		expect(t, in, `limit = resource.getrlimit(resource.RLIMIT_AS)
resource.setrlimit(resource.RLIMIT_AS, (1 << 20, limit[1]))
failure = attempt("mmap", LOW + LENGTH // 2, LENGTH // 2, 3, 0x32, -1, 0)
resource.setrlimit(resource.RLIMIT_AS, limit)
answer = failure, set(ctypes.string_at(LOW, LENGTH))`, "(12, {7})")
	}
}

// The kernel gives the image a page of zeros for each hole that is touched with no userfaultfd.
func TestCloneThatTampersWithItsUserfaultfdHarmsNoSibling(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "import fcntl, struct")
	lazy := imagetest.Empty(t, s.contents)
	lazy.FeedCode()
	lazy.FeedFaults()
	vandal, sibling := s.clone(lazy.Image), s.clone(lazy.Image)
	expect(t, vandal, `control = socket.socket(fileno=os.dup(3)).recvmsg(1, 256, socket.MSG_PEEK)[1]
fcntl.ioctl(memoryview(control[0][2]).cast("i")[0], 0x8010AA01, struct.pack("QQ", base, PAGES*PAGE)) # UFFDIO_UNREGISTER
answer = look(300, 1), look(600, 100)`, "('zeros', 'zeros')")
	expect(t, sibling, `answer = look(0, PAGES)`, "intact")
	if lazy.FeedAll(); lazy.Image.Err() != nil {
		t.Fatal(lazy.Image.Err())
	}
	expect(t, s.clone(lazy.Image), `answer = look(0, PAGES)`, "intact")
}
