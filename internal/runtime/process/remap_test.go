package process_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

var (
	remapClones = flag.Int("remap.clones", 20, "clones that each case of the memory fuzzer tries")
	// More time tries more clones; the gain was not measured. It is off to keep the suite short. Use it after a change to
	// the pager. See journal/decisions/memory-order.md.
	remapFor = flag.Duration("remap.for", 0, "how long each case goes on trying more")
)

// In the first modes clones copy their memory, and in the others they may share it.
var (
	copyModes  = []string{"lazy", "arriving", "full"}
	shareModes = []string{"lazy-shared", "arriving-shared", "full-shared", "standby-shared"}
	allModes   = slices.Concat(copyModes, shareModes)
)

// A remapping is a workload of the remapper's.
type remapping struct {
	work        string
	apart       bool // its blocks lie apart from what is always copied, so that they can be shared
	mayBeUnsure float64
	bug         *testenv.Bug // if set, it hears of each clone that is killed
}

func TestThreadsThatReallocKeepTheirMemory(t *testing.T) {
	remapping{work: "realloc"}.run(t, allModes)
}

// The pager may be unsure if two of a growing block's neighbours go within the same microseconds.
func TestThreadsThatReallocAndFreeNeighboursKeepTheirMemory(t *testing.T) {
	for _, work := range []string{"realloc", "trade"} {
		t.Run(work, func(t *testing.T) { remapping{work: work, apart: true, mayBeUnsure: 0.02}.run(t, shareModes) })
	}
}

const unsureAllowance = 0.05

// A fork that races with the freeing of memory may leave the pager unsure of a
// page. Here it does in about one clone in a hundred; a pager that always gave up must not pass.
func TestFuzzedMemoryMapMatchesItsModel(t *testing.T) {
	remapping{work: "fuzz", mayBeUnsure: unsureAllowance, bug: testenv.KnownBug(t, "K20")}.run(t, allModes)
}

// A shared page stays in doubt even once it has been touched, so more are at stake here.
func TestFuzzedSharedMemoryMatchesItsModel(t *testing.T) {
	remapping{work: "fuzz", apart: true, mayBeUnsure: unsureAllowance, bug: testenv.KnownBug(t, "K20")}.run(t, shareModes)
}

// The kernel always has something to report here, so only the pager's marks can tell that the page was freed first.
func TestChildIsSureOfAPageThatWasFreedBeforeItsFork(t *testing.T) {
	remapping{work: "forks", apart: true, mayBeUnsure: 0.05}.run(t, []string{"full-shared"})
}

func TestServerThatFreesAndForksOnEachRequestIsNeverKilled(t *testing.T) {
	remapping{work: "prune", apart: true}.run(t, []string{"lazy", "lazy-shared", "standby-shared"})
}

// run has each of many new clones of the remapper do its work once.
func (r remapping) run(t *testing.T, modes []string) {
	for _, mode := range modes {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			fn, artifact := processtest.Remapper(t)
			if fn.CopyMemory = !strings.HasSuffix(mode, "shared"); r.apart {
				fn.Env = map[string]string{"APART": "1"}
			}
			s := warm(t, fn, artifact)
			s.Runtime = process.New(process.Config{Output: func(_, _, line string) {
				if strings.Contains(line, "differs: ") { // seen even if the clone is then killed
					t.Error(line)
				}
			}})
			defer s.Close()
			whole := s.whole()
			if mode == "standby-shared" {
				whole = s.onStandby()
			}
			if copied := (<-s.Fit(whole.Manifest())).CopyBytes; r.apart && !fn.CopyMemory && copied > whole.Manifest().MemoryBytes/4 {
				t.Fatalf("its clones copy %d of its %d bytes, so sharing is hardly tried", copied, whole.Manifest().MemoryBytes)
			}
			clones, unsure := 0, 0
			for began := time.Now(); clones < *remapClones || time.Since(began) < *remapFor; clones++ {
				uri := fmt.Sprintf("/%s/%d", r.work, rand.Uint32())
				raw, err := s.askNewClone(t, whole, strings.TrimSuffix(mode, "-shared"), uri)
				if err != nil && strings.Contains(err.Error(), pager.ErrUnsure.Error()) {
					if unsure++; r.bug != nil {
						r.bug.Errorf("%s: %v", uri, err)
					}
				} else if answer, _ := abi.ParseResponse(raw); string(answer.Body) != "ok" {
					t.Errorf("%s: %s (error: %v)", uri, answer.Body, err)
				}
			}
			t.Logf("%d clones, of which %d were killed because the pager was unsure", clones, unsure)
			// Three standard deviations of chance are allowed: of 5%, that makes 4 of 20.
			if share := r.mayBeUnsure * float64(clones); float64(unsure) > share+3*math.Sqrt(share) {
				t.Error("that is too many")
			}
		})
	}
}

// askNewClone keeps nothing of the clone or its image, so that a long run stays small.
func (s subject) askNewClone(t *testing.T, img *image.Image, mode, uri string) ([]byte, error) {
	scope := &shortLived{TB: t}
	defer scope.end()
	var feeder *imagetest.Feeder
	if s.t = scope; mode == "lazy" || mode == "arriving" {
		feeder, _ = s.lazy()
		img = feeder.Image
	}
	in := s.clone(img)
	defer func() { in.Kill(); <-in.Gone() }()
	if mode == "arriving" { // the pager then finishes in the middle of the work
		last := img.Manifest().Chunks() - 1
		for last > 0 && img.Has(last) {
			last--
		}
		for i := range last {
			feeder.Feed(i)
		}
		var feeding sync.WaitGroup
		defer feeding.Wait()
		feeding.Go(func() {
			time.Sleep(rand.N(5 * time.Millisecond))
			feeder.Feed(last)
		})
	}
	return in.Invoke(t.Context(), nil, request("GET", uri, ""))
}

type shortLived struct {
	testing.TB
	cleanups []func()
}

func (s *shortLived) Cleanup(f func()) { s.cleanups = append(s.cleanups, f) }

func (s *shortLived) end() {
	for _, f := range slices.Backward(s.cleanups) {
		f()
	}
}

// None of these calls has an event of its own.
func TestUnreportedChangesToMemoryAreFollowed(t *testing.T) { bothWays(t, changeUnreported) }

func changeUnreported(t *testing.T) {
	s := warmUnruly(t, `
def in_child(work):
    if os.fork() == 0:
        os._exit(0 if work() == "zeros" else 1)
    return os.wait()[1]`)
	lazy, _ := s.lazy()
	in := s.clone(lazy.Image)
	expect(t, in, `area.madvise(mmap.MADV_DONTFORK, 100*PAGE, 20*PAGE)
answer = in_child(lambda: call("mremap", base + 96*PAGE, 4*PAGE, 24*PAGE, 0) and look(100, 20)), look(100, 20)`, "(0, 'intact')")
	if s.fn.CopyMemory { // the kernel wipes only anonymous memory
		expect(t, in, `area.madvise(18, 200*PAGE, 5*PAGE) # MADV_WIPEONFORK
answer = in_child(lambda: look(200, 5)), look(200, 5)`, "(0, 'intact')")
	}
	// The kernel may drop a page that is only mapped, so moved ones must be the process's own.
	expect(t, in, `to = call("mremap", base + 300*PAGE, 40*PAGE, 40*PAGE, 3, call("mmap", 0, 40*PAGE, 0, 0x22, -1, 0))
with open("/proc/self/smaps") as table:
    own = table.read().split(f"\n{to:x}-")[1].split("Anonymous:")[1].split()[0]
answer = int(own) * 1024 // PAGE, look(300, 40, to)`, "(40, 'intact')")
}
