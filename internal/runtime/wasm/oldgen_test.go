package wasm_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

var (
	heapSeed   = flag.Uint64("heap-seed", 1, "the first seed of the collector's stress tests")
	heapRounds = flag.Int("heap-rounds", 60, "the requests in each stretch of the collector's stress tests")
)

var heapModule = sync.OnceValues(func() ([]byte, error) {
	return wasm.Build(context.Background(), "testdata/heap", manifest.NewCloned("heap"))
})

// heapFunction returns the guest in testdata/heap, which starts with a table of the given size beside about 20 MB of holders.
func heapFunction(t *testing.T, tableMB int) (manifest.Function, []byte) {
	t.Helper()
	module, err := heapModule()
	if err != nil {
		t.Fatal(err)
	}
	fn := manifest.NewCloned("heap")
	fn.Env = map[string]string{"TABLE_MB": strconv.Itoa(tableMB)}
	fn.Timeout, fn.DirtyBudgetBytes = patience, 16<<20
	return fn, module
}

// stressedFunction has the collector overwrite what it frees, so that a wrong free shows at once.
func stressedFunction(t *testing.T) (manifest.Function, []byte) {
	fn, module := heapFunction(t, 8)
	fn.Env["GODEBUG"] = "clobberfree=1"
	return fn, module
}

func tryCommands(instance runtime.Instance, commands ...string) (answers []string, err error) {
	request := abi.AppendRequest(nil, "POST", "/", "test", nil, []byte(strings.Join(commands, "\n")))
	encoded, err := instance.Invoke(context.Background(), nil, request)
	if err != nil {
		return nil, err
	}
	response, err := abi.ParseResponse(encoded)
	if err == nil && response.Status != 200 {
		err = fmt.Errorf("status %d", response.Status)
	}
	return strings.Fields(string(response.Body)), err
}

// command returns the guest's answer, if it gives one.
func command(t *testing.T, instance runtime.Instance, words ...any) string {
	t.Helper()
	answers, err := tryCommands(instance, line(words...))
	if err != nil {
		t.Fatalf("%s: %v", line(words...), err)
	}
	return strings.Join(answers, " ")
}

func line(words ...any) string { return strings.TrimSpace(fmt.Sprintln(words...)) }

func count(t *testing.T, instance runtime.Instance, what string) int {
	t.Helper()
	n, err := strconv.Atoi(command(t, instance, what))
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func wantFrozen(t *testing.T, instance runtime.Instance, want bool) {
	t.Helper()
	if got := command(t, instance, "frozen"); got != strconv.FormatBool(want) {
		t.Fatalf("that the heap is frozen is %s", got)
	}
}

const heapHolders, heapSlots = 17, 256

// A heapModel draws commands, and knows from them alone what the guest must answer.
type heapModel struct {
	random   *rand.Rand
	stamps   [heapHolders][heapSlots]int
	attached [heapSlots]int
	last     int // stamp

	commands, wanted []string // that have not been sent
}

func newHeapModel(seed uint64) *heapModel {
	m := &heapModel{random: rand.New(rand.NewPCG(*heapSeed, seed)), last: heapSlots}
	for holder := range m.stamps {
		for slot := range heapSlots {
			m.stamps[holder][slot] = slot
		}
	}
	return m
}

// place favours a few slots, so that other pages are written late, or once.
func (m *heapModel) place() (holder, slot int) {
	return m.random.IntN(heapHolders), m.random.IntN(1+m.random.IntN(heapSlots)) * 37 % heapSlots
}

func (m *heapModel) say(words ...any) { m.commands = append(m.commands, line(words...)) }

func (m *heapModel) ask(want any, words ...any) {
	m.say(words...)
	m.wanted = append(m.wanted, fmt.Sprint(want))
}

func (m *heapModel) draw(commands int) {
	for range commands {
		holder, slot := m.place()
		m.last++
		switch n := m.random.IntN(1000); {
		case n < 300:
			m.stamps[holder][slot] = m.last
			m.say("put", holder, slot, m.last)
		case n < 550:
			m.ask(m.stamps[holder][slot], "get", holder, slot)
		case n < 800:
			other, otherSlot := m.place()
			m.stamps[holder][slot], m.stamps[other][otherSlot] = m.stamps[other][otherSlot], m.stamps[holder][slot]
			m.say("swap", holder, slot, other, otherSlot)
		case n < 820:
			m.attached[slot] = m.last
			m.say("attach", slot, m.last)
		case n < 840:
			m.say("pin", slot)
		case n < 860:
			m.ask(true, "pool", m.last)
		case n < 870:
			m.say("sleep")
		case n < 873:
			m.say("rebuild")
		case n < 874:
			m.say("collect")
		default:
			m.say("garbage", 1+m.random.IntN(16), 1+m.random.IntN(1<<m.random.IntN(18)))
		}
	}
}

func (m *heapModel) send(instance runtime.Instance) error {
	commands, wanted := m.commands, m.wanted
	m.commands, m.wanted = nil, nil
	answers, err := tryCommands(instance, commands...)
	if err == nil && !slices.Equal(answers, wanted) {
		i := 0
		for i < min(len(answers), len(wanted))-1 && answers[i] == wanted[i] {
			i++
		}
		err = fmt.Errorf("answer %d of %d is %q, and not %q", i, len(wanted), answers[i:min(i+1, len(answers))], wanted[i])
	}
	return err
}

// stress sends rounds of commands, and then reads every slot.
func (m *heapModel) stress(instance runtime.Instance, rounds int) error {
	for round := range rounds {
		m.draw(300)
		if err := m.send(instance); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	m.say("collect")
	m.ask(heapHolders, "holders")
	for holder := range m.stamps {
		for slot, stamp := range m.stamps[holder] {
			m.ask(stamp, "get", holder, slot)
		}
	}
	return m.send(instance)
}

// mustPass also checks that there were collections, and that they ran finalizers.
func (m *heapModel) mustPass(t *testing.T, instance runtime.Instance) {
	t.Helper()
	cycles, finalized := count(t, instance, "cycles"), count(t, instance, "finalized")
	if err := m.stress(instance, *heapRounds); err != nil {
		t.Fatal(err)
	}
	if cycles = count(t, instance, "cycles") - cycles; cycles < 10 || count(t, instance, "finalized") == finalized {
		t.Fatalf("there were only %d cycles, or they finalized nothing", cycles)
	}
}

// mustPassToTheEnd goes on until the heap has thawed, when the snapshot's objects can be finalized too.
func (m *heapModel) mustPassToTheEnd(t *testing.T, instance runtime.Instance) {
	t.Helper()
	m.mustPass(t, instance)
	wantFrozen(t, instance, true)
	m.say("second-table", 64)
	m.say("collect")
	m.say("second-table", 0)
	m.mustPass(t, instance)
	wantFrozen(t, instance, false)
	m.mustFinalizeOwners(t, instance)
}

func (m *heapModel) mustFinalizeOwners(t *testing.T, instance runtime.Instance) {
	t.Helper()
	sum := 0
	for _, stamp := range m.attached {
		sum += 2 * stamp
	}
	if got := count(t, instance, "drop-owners"); got != sum {
		t.Fatalf("finalizers and cleanups found stamps that add up to %d, and not %d", got, sum)
	}
}

func lazySubject(t *testing.T, fn manifest.Function, module []byte) subject {
	t.Helper()
	testenv.Need(t, image.LazySupported() == nil, "userfaultfd")
	feeder := emptyImage(t, wasmtest.Warm(t, fn, module))
	feeder.FeedCode()
	feeder.FeedFaults()
	return subject{fn, feeder.Image}
}

func (s subject) refreshed(t *testing.T, commands ...string) subject {
	t.Helper()
	input := []byte(strings.Join(commands, "\n"))
	contents, warm, err := wasmtest.Runtime().(runtime.Refresher).Refresh(t.Context(), s.fn, s.image, input, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer warm.Close()
	return subject{s.fn, imagetest.New(t, contents)}
}

func (s subject) startCold(t *testing.T) runtime.Instance {
	t.Helper()
	instance, err := wasmtest.Runtime().Start(t.Context(), s.spec())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { end(instance) })
	return instance
}

func TestCollectorAgreesWithAModel(t *testing.T) {
	t.Parallel()
	fn, module := stressedFunction(t)
	s := newSubject(t, fn, module)
	t.Run("in a clone", func(t *testing.T) {
		for seed := range uint64(2) {
			newHeapModel(seed).mustPassToTheEnd(t, s.clone(t))
		}
	})
	t.Run("in a lazy clone", func(t *testing.T) {
		newHeapModel(2).mustPassToTheEnd(t, lazySubject(t, fn, module).clone(t))
	})
	t.Run("while the kernel reclaims its pages", func(t *testing.T) {
		m, clone := newHeapModel(3), s.clone(t)
		for range 5 {
			pageOut(t, clone.PID())
			if err := m.stress(clone, *heapRounds/5); err != nil {
				t.Fatal(err)
			}
		}
		wantFrozen(t, clone, true)
	})
	t.Run("after refreshes", func(t *testing.T) {
		m, refreshed := newHeapModel(4), s
		for _, commands := range []int{30, 5000, 30} { // only the second collects
			m.draw(commands)
			if commands < 100 {
				m.commands = slices.DeleteFunc(m.commands, func(c string) bool { return c == "collect" })
			}
			refreshed = refreshed.refreshed(t, m.commands...)
			m.commands, m.wanted = nil, nil
		}
		m.mustPassToTheEnd(t, refreshed.clone(t))
	})
	t.Run("in a replica", func(t *testing.T) {
		m, replica := newHeapModel(5), s.startCold(t)
		m.mustPass(t, replica)
		wantFrozen(t, replica, false)
		m.mustFinalizeOwners(t, replica)
	})
	t.Run("but not without the scan of written pages", func(t *testing.T) {
		for seed := range uint64(3) {
			clone := s.clone(t)
			command(t, clone, "stop-scanning")
			err := newHeapModel(seed).stress(clone, *heapRounds)
			if t.Logf("seed %d: %v", seed, err); err == nil {
				t.Error("the test noticed nothing")
			}
		}
	})
}

func TestCollectionsFetchNoneOfTheSnapshotsObjects(t *testing.T) {
	t.Parallel()
	fn, module := heapFunction(t, 128)
	s := lazySubject(t, fn, module)
	clone := s.clone(t)
	before, cycles := s.image.Count(), count(t, clone, "cycles")
	for range 20 {
		command(t, clone, "garbage", 1000, 5000)
	}
	command(t, clone, "collect")
	cycles = count(t, clone, "cycles") - cycles
	// Goroutines' stacks are read, and free pages are used.
	const chunksPerMB = 16
	if mb := (s.image.Count() - before) / chunksPerMB; mb > 32 || cycles < 10 {
		t.Errorf("%d cycles fetched %d MB", cycles, mb)
	}
}

func TestRefreshOfAFewValuesCollectsNothing(t *testing.T) {
	t.Parallel()
	fn, module := heapFunction(t, 8)
	s := newSubject(t, fn, module)
	before, after := count(t, s.clone(t), "cycles"), count(t, s.refreshed(t, "put 0 0 1").clone(t), "cycles")
	if after != before {
		t.Errorf("there were %d cycles, each of which changes pages all over the image", after-before)
	}
}

// listSubject is the guest in testdata/list, whose 50 MB take most of its memory.
func listSubject(t *testing.T) subject {
	t.Helper()
	fn := manifest.NewCloned("list")
	fn.Timeout, fn.MemoryLimitBytes = patience, 72<<20
	module, err := wasm.Build(t.Context(), "testdata/list", fn)
	if err != nil {
		t.Fatal(err)
	}
	return newSubject(t, fn, module)
}

func TestRefreshesGrowASnapshotOnlyByWhatTheyKeep(t *testing.T) {
	t.Parallel()
	const refreshes, mostKBEach = 10, 24 // each keeps 3 KB
	deployed := listSubject(t)
	for _, input := range []string{"", "collect"} {
		var before, after int
		s := deployed.refreshed(t, input).refreshed(t, input)
		scan(t, s.clone(t), "/", &before)
		for range refreshes {
			s = s.refreshed(t, input)
		}
		if scan(t, s.clone(t), "/", &after); after-before > refreshes*mostKBEach {
			t.Errorf("each refresh with the input %q added %d KB", input, (after-before)/refreshes)
		}
	}
}

func TestCloneReloadsAListThatTakesMostOfItsMemory(t *testing.T) {
	t.Parallel()
	s := listSubject(t)
	for range 10 {
		clone := s.clone(t)
		get(t, clone, "/")
		get(t, clone, "/reload")
		if get(t, clone, "/"); poll.Closed(clone.Retiring()) {
			t.Fatal("it came so near its limit that it asked to be replaced")
		}
		end(clone)
	}
}

func TestCloneWithLittleLiveDataKeepsToItsBudget(t *testing.T) {
	t.Parallel()
	fn, module := heapFunction(t, 128)
	fn.DirtyBudgetBytes = manifest.DefaultDirtyBudgetBytes
	clone := newSubject(t, fn, module).clone(t)
	most := privateMB(t, clone.PID()) + float64(fn.DirtyBudgetBytes>>20)
	isWithin := func() bool { return raceDetector || privateMB(t, clone.PID()) < most }
	for range 100 {
		if command(t, clone, "garbage", 1000, 5000); !isWithin() {
			t.Fatalf("it has %.0f MB of its own", privateMB(t, clone.PID()))
		}
	}
	for range 3 {
		if _, err := tryCommands(clone, "block 100", "collect", "block 0"); err != nil {
			t.Fatal(err)
		}
		eventually(t, "it has given back what one request needed", isWithin)
	}
	command(t, clone, "block", 100)
	command(t, clone, "collect")
	if _, err := tryCommands(clone, "block 0", "hurry", "garbage 200 1000"); err != nil {
		t.Fatal(err)
	}
	eventually(t, "it has given back what it kept for a while", isWithin)
	wantFrozen(t, clone, true)
}

func TestQuietReplicaGivesBackWhatItsStartMade(t *testing.T) {
	t.Parallel()
	fn, module := heapFunction(t, 128)
	replica := newSubject(t, fn, module).startCold(t)
	full := privateMB(t, replica.PID())
	if _, err := tryCommands(replica, "table 0", "hurry", "garbage 200 1000"); err != nil {
		t.Fatal(err)
	}
	eventually(t, "it has given its table back", func() bool { return raceDetector || privateMB(t, replica.PID()) < full-80 })
}

// fullFunction has room for its table twice, as a server that replaces it would need, but not three times.
func fullFunction(t *testing.T) (manifest.Function, []byte) {
	fn, module := heapFunction(t, 64)
	fn.MemoryLimitBytes = 200 << 20
	return fn, module
}

func replaceAgainAndAgain(t *testing.T, instance runtime.Instance) {
	t.Helper()
	for range 5 {
		command(t, instance, "table", 64)
	}
	if rows := count(t, instance, "rows"); rows != 64<<12 {
		t.Errorf("%d rows are whole", rows)
	}
}

func TestTableThatIsReplacedWholeDoesNotLeak(t *testing.T) {
	t.Parallel()
	fn, module := fullFunction(t)
	s := newSubject(t, fn, module)
	t.Run("in a clone", func(t *testing.T) { replaceAgainAndAgain(t, s.clone(t)) })
	t.Run("in a replica", func(t *testing.T) { replaceAgainAndAgain(t, s.startCold(t)) })
	t.Run("by refreshes", func(t *testing.T) {
		refreshed := s
		for range 3 {
			refreshed = refreshed.refreshed(t, "table 64")
		}
		replaceAgainAndAgain(t, refreshed.clone(t))
	})
}

// Go allocates first and collects afterwards, which a hard limit does not allow.
func TestLargeObjectsGetTheRoomThatGarbageHolds(t *testing.T) {
	t.Parallel()
	fn, module := fullFunction(t)
	clone := newSubject(t, fn, module).clone(t)
	for range 3 { // there is room for only one of them
		command(t, clone, "garbage", 1, 70<<20)
	}
}

// The snapshot's last link is never freed while the heap is frozen, and all later links hang from it.
func TestQueueThatBeganInTheSnapshotDoesNotLeak(t *testing.T) {
	t.Parallel()
	fn, module := fullFunction(t)
	clone := newSubject(t, fn, module).clone(t)
	for range 100 {
		command(t, clone, "queue", 1000)
	}
}
