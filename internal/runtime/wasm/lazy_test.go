package wasm_test

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A dense image guards its clones in another way, so it gets the same tests.
func TestOnDenseImages(t *testing.T) {
	t.Run("answers", TestLazyCloneAnswersWithMostPagesAbsent)
	t.Run("garbage", TestLazyCloneGivesBackGarbageThatLayInItsSnapshot)
	t.Run("lost", TestCloneOfALostImageNeverAnswers)
}

func TestOnRecycledImages(t *testing.T) { TestOnDenseImages(t) }

func emptyImage(t *testing.T, c snapshot.Contents) *imagetest.Feeder {
	if strings.HasPrefix(t.Name(), "TestOnRecycledImages/") {
		return imagetest.EmptyRecycled(t, c)
	}
	if strings.HasPrefix(t.Name(), "TestOnDenseImages/") {
		return imagetest.EmptyDense(t, c, true)
	}
	return imagetest.Empty(t, c)
}

// lazyCheckout returns a checkout whose image holds its code and no memory.
func lazyCheckout(t *testing.T) (subject, *imagetest.Feeder) {
	t.Helper()
	testenv.Need(t, image.LazySupported() == nil, "userfaultfd")
	fn, module := wasmtest.Checkout(t, 64)
	fn.Timeout = patience
	feeder := emptyImage(t, wasmtest.Warm(t, fn, module))
	feeder.FeedCode()
	return subject{fn, feeder.Image}, feeder
}

func TestLazyCloneAnswersWithMostPagesAbsent(t *testing.T) {
	s, feeder := lazyCheckout(t)
	feeder.FeedFaults()
	buy(t, s.fn, s.clone(t), 7)
	m := s.image.Manifest()
	if have, all := s.image.Count()-m.CodeChunks(), m.Chunks()-m.CodeChunks(); have > all/4 {
		t.Errorf("one checkout needed %d of %d chunks", have, all)
	}
}

func TestLazyCloneGivesBackGarbageThatLayInItsSnapshot(t *testing.T) {
	testenv.Need(t, image.LazySupported() == nil, "userfaultfd")
	fn, module := newUpstream(t).function(t, "basket of a great age")
	fn.Env["START"], fn.MemoryLimitBytes = "gap", 1024<<20
	feeder := emptyImage(t, wasmtest.Warm(t, fn, module))
	feeder.FeedCode()
	feeder.FeedFaults()
	clone := subject{fn, feeder.Image}.clone(t)
	get(t, clone, "/basket?buyer=ann")
	for range 3 { // the first lies above the snapshot, and the others in its gap
		if get(t, clone, "/report?kb=60000"); get(t, clone, "/in-basket") != "1" {
			t.Fatal("the buyer is no longer waiting to be sent")
		}
	}
}

func TestCloneOfALostImageNeverAnswers(t *testing.T) {
	s, feeder := lazyCheckout(t)
	stopFeeding := feeder.FeedFaults()
	faulting, idle := s.clone(t), s.clone(t)
	stopFeeding()
	faults := s.image.Faults()
	outcome := make(chan error, 1)
	go func() {
		_, err := wasmtest.Get(faulting, "/checksum")
		outcome <- err
	}()
	eventually(t, "the clone waits for a page", func() bool { return s.image.Faults() > faults })
	s.image.Lose(errors.New("no holder is left"))
	if err := <-outcome; !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("the faulting clone: got %v", err)
	}
	if _, err := wasmtest.Get(idle, "/"); !errors.Is(err, runtime.ErrNotStarted) {
		t.Errorf("the idle clone: got %v", err)
	}
	awaitGone(t, faulting)
	awaitGone(t, idle)
}

// doomedNodeVariable names the file of a doomedNode, and makes the test binary one.
const doomedNodeVariable = "FORKTREE_TEST_DOOMED_NODE"

// A doomedNode runs a lazy clone, starves it of pages, and waits to be killed.
type doomedNode struct {
	Function manifest.Function
	Manifest snapshot.Manifest
	Chunks   [][]byte
}

func runDoomedNode(path string) {
	var node doomedNode
	must(gob.NewDecoder(value(os.Open(path))).Decode(&node))
	img := value(image.New(node.Manifest))
	for i := range node.Manifest.CodeChunks() {
		must(img.Put(node.Chunks[i]))
	}
	born := make(chan runtime.Instance, 1)
	go func() {
		born <- value(wasmtest.Runtime().Clone(context.Background(), runtime.CloneSpec{ID: "doomed", Function: node.Function, Image: img}))
	}()
	wants := img.Wants()
	for len(born) == 0 {
		if i, ok := wants.Next(); ok {
			must(img.Put(node.Chunks[i]))
		}
		time.Sleep(100 * time.Microsecond)
	}
	clone, faults := <-born, img.Faults()
	go func() {
		response, err := wasmtest.Get(clone, "/checksum")
		fmt.Println("answered", response.Status, err)
	}()
	for img.Faults() == faults {
		time.Sleep(time.Millisecond)
	}
	fmt.Println(clone.PID(), img.MemoryFile().Fd())
	time.Sleep(patience)
	os.Exit(1)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func value[T any](v T, err error) T {
	must(err)
	return v
}

// If the node held the only userfaultfd, its death would let the clone run on
// with zeros, and the kernel would put those zeros in the image.
func TestNodeDeathUnderAFaultingCloneGivesNoZeros(t *testing.T) {
	s, feeder := lazyCheckout(t)
	node := doomedNode{Function: s.fn, Manifest: s.image.Manifest()}
	for i := range node.Manifest.Chunks() {
		node.Chunks = append(node.Chunks, value(feeder.Sealed.AppendChunk(nil, i)))
	}
	file := value(os.Create(filepath.Join(t.TempDir(), "node")))
	defer file.Close()
	must(gob.NewEncoder(file).Encode(node))

	cmd := exec.CommandContext(t.Context(), "/proc/self/exe")
	cmd.Env, cmd.Stderr = append(os.Environ(), doomedNodeVariable+"="+file.Name()), os.Stderr
	output := bufio.NewReader(value(cmd.StdoutPipe()))
	must(cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	var clonePID, memoryFD int
	if _, err := fmt.Fscanln(output, &clonePID, &memoryFD); err != nil {
		t.Fatal(err)
	}
	memory := value(os.Open(fmt.Sprintf("/proc/%d/fd/%d", cmd.Process.Pid, memoryFD)))
	defer memory.Close()
	filled := func() int64 { return value(memory.Stat()).Sys().(*syscall.Stat_t).Blocks }
	before := filled()

	// The parent-death signal nearly always wins the race, so look at the real guard too.
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", clonePID))
	if !slices.ContainsFunc(descriptors, func(path string) bool {
		target, _ := os.Readlink(path)
		return target == "anon_inode:[userfaultfd]"
	}) {
		t.Error("the clone does not hold its own userfaultfd")
	}
	must(cmd.Process.Signal(unix.SIGKILL))
	eventually(t, "the clone has died with its node", func() bool {
		state := processState(clonePID)
		return state == "" || state == "Z"
	})
	if said, _ := io.ReadAll(output); len(said) > 0 {
		t.Errorf("the clone %s", said)
	}
	if after := filled(); after != before {
		t.Errorf("the image grew from %d to %d blocks with nobody feeding it", before, after)
	}
}
