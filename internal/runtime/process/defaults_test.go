package process_test

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// describeMapping defines a Python function that returns a line of a mapping's entry in smaps.
const describeMapping = `
def mapping(address, name):
    for line in open("/proc/self/smaps"):
        first, *rest = line.split()
        if not first.endswith(":"):
            start, end = (int(word, 16) for word in first.split("-"))
        elif first == name + ":" and start <= address < end:
            return rest
`

func TestWholeImageLeavesFaultsToTheKernel(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		s := warmUnruly(t, describeMapping+`untouched = call("mmap", 0, 64*PAGE, 3, 0x22, -1, 0)`)
		lazy, _ := s.lazy()
		in := s.clone(lazy.Image)
		// "um" is the flag of a mapping whose missing pages are reported.
		const state = `answer = "um" in mapping(untouched, "VmFlags"), int(mapping(base + 500*PAGE, "Rss")[0]) * 1024 >= PAGES * PAGE`
		expect(t, in, `area.madvise(mmap.MADV_DONTNEED, 1023*PAGE, PAGE); area[1023*PAGE] = 0`, "")
		expect(t, in, state, "(True, False)")
		for i := range lazy.Image.Manifest().Chunks() {
			lazy.Feed(i)
		}
		for began := time.Now(); ask(t, in, python(state)) != "(False, True)"; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("the clone still depends on the pager: ", ask(t, in, python(state)))
			}
		}
		expect(t, in, `area.madvise(mmap.MADV_DONTNEED, 7*PAGE, PAGE)
answer = look(0, 7), look(7, 1), look(8, 1015), look(1023, 1), look(0, 64, untouched)`, "('intact', 'zeros', 'intact', 'zeros', 'zeros')")
	})
}

func TestSharedMappingNeverGrowsPastItsFile(t *testing.T) {
	s := warmUnruly(t, "")
	// In place of SIGBUS the call fails, and realloc then copies.
	expect(t, s.clone(s.whole()), `call("mremap", base + 100*PAGE, 100*PAGE, 512 << 20, 1)`, "OSError 12")
}

func TestWorkersShareTheirOwnMemoryAndNotTheirParents(t *testing.T) {
	s := warmUnruly(t, describeMapping+`near, far = socket.socketpair()
if os.fork() == 0:
    area[:] = bytes(PAGES * PAGE)
    while far.recv(1):
        far.send(f"{look(0, PAGES)} {mapping(base + 500*PAGE, 'Anonymous')[0]}".encode())
near.send(b"?"); near.recv(99)`)
	got := ask(t, s.clone(s.whole()), python(`near.send(b"?"); answer = near.recv(99).decode() + " " + look(0, PAGES)`))
	var worker, first string
	var ownKB int
	if fmt.Sscan(got, &worker, &ownKB, &first); worker != "zeros" || first != "intact" || ownKB > 2048 {
		t.Errorf("the worker's pages, its own kilobytes of them, and the first process's pages are %s", got)
	}
}

func (s *subject) fit() runtime.Fit { return <-s.Fit(s.whole().Manifest()) }

func warmWithSamples(t *testing.T, before string, change func(*manifest.Function), samples ...string) *subject {
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"], fn.Sample.Body = before, samples[0]
	for _, code := range samples[1:] {
		fn.Samples = append(fn.Samples, manifest.Request{Method: "POST", Path: "/", Body: code})
	}
	change(&fn)
	return warm(t, fn, artifact)
}

func oneLane(fn *manifest.Function) { fn.Concurrency = 1 }

func TestServerWithNoCompilerAnswersEachSampleOnce(t *testing.T) {
	t.Parallel()
	s := warmWithSamples(t, "seen = []", oneLane, "seen.append(1)", "seen.append(2)", "seen.append(3)")
	expect(t, s.clone(s.whole()), "answer = seen", "[1, 2, 3]")
}

func TestWarmupLastsUntilCompiledCodeSettles(t *testing.T) {
	t.Parallel()
	// Like a compiler, it writes a page of code for every 30 of its first 3,000 requests.
	s := warmWithSamples(t, "seen = [0]; code = mmap.mmap(-1, 200*PAGE, flags=mmap.MAP_PRIVATE, prot=7)", oneLane,
		"code[min(seen[0], 3000) // 30 * PAGE] = 1; seen[0] += 1")
	expect(t, s.clone(s.whole()), "answer = seen[0]", "8004") // rounds of 1, 2,000, 2,001 and a quiet one of 4,002
}

func TestDeployMeasuresAClonesMemory(t *testing.T) {
	t.Parallel()
	const dirtied = 64 << 20
	s := warmWithSamples(t, fmt.Sprintf("heap = bytearray(b'x') * %d", 2*dirtied), func(fn *manifest.Function) { fn.MemoryLimitBytes = 1 << 30 },
		fmt.Sprintf("heap[:%d:PAGE] = bytes(%[1]d // PAGE)", dirtied))
	if got := s.fit().CopyBytes; got < dirtied || got > dirtied*3/2 {
		t.Errorf("a clone that writes to %d MB of %d is said to need %d", dirtied>>20, 2*dirtied>>20, got>>20)
	}
}

// serviceTime is what a pool tells its planner after a few samples, one after another.
func (s *subject) serviceTime(concurrency float64) time.Duration {
	img := s.whole()
	p := dispatch.New(&dispatch.Node{
		Runtime: s.Runtime, Room: dispatch.NewRoom(1), Changed: func(string) {}, Log: func(event.Event) {},
		Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
	}, s.fn.Name)
	defer p.Close()
	p.SetSource(img.ID(), &dispatch.Source{Function: s.fn, Snapshot: img.ID(), Whole: true, Concurrency: concurrency})
	p.SetRights([]quota.Parcel{{Count: 1}})
	p.SetTarget(1)
	for range 10 {
		sent := exchange.Request{Head: s.fn.SampleRequest()}
		if _, err := p.Exchange(s.t.Context(), 0, nil, sent, time.Now().Add(time.Minute), false); err != nil {
			s.t.Fatal(err)
		}
	}
	return p.Status().Service
}

func TestDeployMeasuresConcurrency(t *testing.T) {
	for sample, overlaps := range map[string]bool{"time.sleep(0.05)": true, "with lock: time.sleep(0.05)": false} {
		s := warmWithSamples(t, "import threading; lock = threading.Lock()", func(*manifest.Function) {}, sample)
		got := s.fit().Concurrency
		if got < 1 || got > 4 || got > 2 != overlaps {
			t.Errorf("with four lanes, %q has a concurrency of %.1f", sample, got)
		}
		if !overlaps { // even when it has had only one request at a time
			if service := s.serviceTime(got); service < 25*time.Millisecond {
				t.Errorf("scaling takes a server that does one 50 ms request at a time to need %v for each", service)
			}
		}
	}
}

func TestJVMsGarbageStaysOutOfItsSnapshot(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Example(t, "checkout-java")
	fn.Env["JAVA_TOOL_OPTIONS"] = "-XX:+UseG1GC -XX:InitialHeapSize=1g -XX:MinHeapSize=8m -XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=50"
	fn.Sample.Body = strings.Replace(fn.Sample.Body, "{", `{"padding": "`+strings.Repeat("x", 200_000)+`", `, 1)
	fn.WarmupRequests = 600                                                   // each leaves about a megabyte
	if got := warm(t, fn, artifact).contents.Memory.Size() >> 20; got > 200 { // about 90, and 360 with the garbage
		t.Errorf("a heap of %d MB has a snapshot of %d", processtest.HeapMB, got)
	}
}

// wardens returns the numbers of this process's, with whether each holds any image's file.
func wardens() map[int]bool {
	found := map[int]bool{}
	lists, _ := filepath.Glob("/proc/self/task/*/children")
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for _, pid := range strings.Fields(string(children)) {
			if name, _ := os.ReadFile("/proc/" + pid + "/cmdline"); string(name) == warden.Name+"\x00" {
				memory, _ := os.Readlink(fmt.Sprintf("/proc/%s/fd/%d", pid, warden.MemoryFD))
				found[must(strconv.Atoi(pid))] = strings.Contains(memory, "memfd:")
			}
		}
	}
	return found
}

func TestSpareCellsAreBlankAreUsedAndGoWithTheirImage(t *testing.T) {
	s := warmUnruly(t, "")
	await := func(count int) map[int]bool {
		t.Helper()
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if found := wardens(); len(found) == count {
				return found
			}
		}
		t.Fatalf("the wardens are %v, and not %d", wardens(), count)
		return nil
	}
	img := s.whole()
	s.Runtime.(runtime.Readier).Ready(img)
	spares := await(2)
	if slices.Contains(slices.Collect(maps.Values(spares)), true) {
		t.Error("a spare has the snapshot's memory")
	}
	// A cell is offered a moment after its warden appears, so a clone may start without.
	for used, clones := false, 1; !used; clones++ {
		expect(t, s.clone(img), "answer = look(0, PAGES)", "intact")
		for pid, hasMemory := range await(2 + clones) {
			_, wasSpare := spares[pid]
			used = used || wasSpare && hasMemory
		}
		if clones == 10 {
			t.Fatal("no clone took a spare")
		}
	}
	img.Close()
	await(0)
}

// The server opens a connection after the node has first closed its others, as a timer may.
func TestConnectionFromJustBeforeTheCheckpointIsClosedToo(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	listener.SetDeadline(time.Time{})
	go http.Serve(listener, http.NotFoundHandler())
	fn, artifact := processtest.Unruly(t)
	fn.AllowHosts, fn.BackgroundHosts = []string{host}, []string{host}
	fn.Env["BEFORE"] = fmt.Sprintf(`import threading
closed = []
def hold():
    for _ in range(2):
        with socket.create_connection(("127.0.0.1", %v)) as conn:
            opened.set()
            try: conn.recv(1)
            except OSError: pass
        closed.append(os.path.exists(os.environ["FORKTREE_WARMUP"]))
opened = threading.Event(); threading.Thread(target=hold).start(); opened.wait()`, port)
	s := warm(t, fn, artifact)
	expect(t, s.clone(s.whole()), "answer = closed", "[True, True]")
}
