package depot

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/image/private"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// playPryingClone is a lazy clone of descriptor 3 that sends its userfaultfd over
// descriptor 4. It prints whether the marker is anywhere in the file, and then a
// hash of its own memory.
func playPryingClone(size int64) error {
	file := os.NewFile(3, "memory")
	all, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	base := uintptr(unsafe.Pointer(&memory[0]))
	faults, err := private.Map(file, base, size, private.GuardAll)
	if err != nil {
		return err
	}
	defer faults.Close()
	if err := unix.Sendmsg(4, []byte{0}, unix.UnixRights(int(faults.Fd())), nil, 0); err != nil {
		return err
	}
	fmt.Println(base, bytes.Contains(all, []byte(imagetest.Marker)))
	fmt.Printf("%x\n", sha256.Sum256(memory))
	return nil
}

// runPryingClone returns what playPryingClone finds in an image, once it has exited.
func runPryingClone(t *testing.T, img *image.Image) (marker bool, hash string) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	defer theirs.Close()
	cmd := part{Do: "clone", MemoryBytes: img.Manifest().MemoryBytes}.command(t)
	cmd.ExtraFiles, cmd.Stderr = []*os.File{img.MemoryFile(), theirs}, os.Stderr
	pipe, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	defer func() { cmd.Process.Kill(); cmd.Wait() }()

	out := bufio.NewReader(pipe)
	var base uintptr
	_, err = fmt.Fscanln(out, &base, &marker)
	check(t, err)
	control := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, err = unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	check(t, err)
	messages, err := unix.ParseSocketControlMessage(control)
	check(t, err)
	fds, err := unix.ParseUnixRights(&messages[0])
	check(t, err)
	faults := os.NewFile(uintptr(fds[0]), "userfaultfd")
	defer faults.Close()
	stop, err := img.Watch(faults, base)
	check(t, err)
	defer stop()
	_, err = fmt.Fscanln(out, &hash)
	check(t, err)
	return marker, hash
}

func TestOverwrittenImageAndItsSuccessorNeverMix(t *testing.T) {
	t.Parallel()
	needLazy(t)
	const sizeA, sizeB = 12 << 20, 7<<20 + 4321
	f := newFleet(t, "a1", "a2", "a3", "a4")
	f.holders = []string{"a1"}
	f.contents = imagetest.Marked(sizeA)
	f.memory, _ = io.ReadAll(io.NewSectionReader(f.contents.Memory, 0, sizeA))
	f.publisher("a1")

	contentsB, memoryB := imagetest.Synthetic(2, sizeB, 0.5)
	for at := 0; at+4*snapshot.ChunkSize < sizeB; at += 4 * snapshot.ChunkSize {
		clear(memoryB[at+1000 : at+4*snapshot.ChunkSize]) // three chunks in four are empty
	}
	hold, let := holdBulk()
	b, err := f.start("a4", hold).Save(t.Context(), contentsB, nil)
	check(t, err)

	n := f.start("a2", patient, withReserve)
	n.rank(f.manifest)
	fileA := n.standBy(f.manifest, "a1")
	check(t, n.Fetch(b, lazily(from("a4"), "a4")))
	img, release, _ := n.Acquire(b.ID())
	defer release()
	if !os.SameFile(fileA, n.file(b)) {
		t.Fatal("B did not overwrite A")
	}

	peer := f.start("a3")
	peersA := peer.fetch(from("a2"))
	if marker, hash := runPryingClone(t, img); marker || hash != fmt.Sprintf("%x", sha256.Sum256(memoryB)) {
		t.Errorf("B's lazy clone found A's marker (%v), or its memory is wrong", marker)
	}
	f.awaitRight(peersA)
	if sent := n.Stats().BytesSent[f.manifest.ID()]; len(sent) > 0 {
		t.Errorf("something was sent as A after it was overwritten: %v", sent)
	}
	let()
	f.awaitWhole(img)
	if marker, _ := runPryingClone(t, img); marker {
		t.Error("a clone of the whole B found A's marker")
	}
}

func TestImageInUseIsNeverOverwritten(t *testing.T) {
	t.Parallel()
	for use, begin := range map[string]func(*fleet, *node, snapshot.Manifest){
		"acquired": func(f *fleet, n *node, m snapshot.Manifest) { n.Acquire(m.ID()) },
		"kept":     func(f *fleet, n *node, m snapshot.Manifest) { n.Prefer([]Preference{{ID: m.ID(), Kept: true}}) },
		"being sent": func(f *fleet, n *node, m snapshot.Manifest) {
			check(f.t, f.start("a3", patient).Fetch(m, from("a2")))
			eventually(f.t, "a child", func() bool { return n.Stats().Children == 1 })
		},
	} {
		t.Run(use, func(t *testing.T) {
			f, hold := newFleet(t, "a1", "a2", "a3"), func(c *Config) { adjust, _ := holdBulk(); adjust(c) }
			m, n := f.publishSeveral(2), f.start("a2", withReserve, hold)
			n.rank()
			n.standBy(m[0], "a1")
			begin(f, n, m[0])
			check(t, n.Fetch(m[1], from("a1")))
			n.expectImages(m[0], m[1])
		})
	}
}

func TestRefreshIsPatchedIfBothFitAndElseOverwritesItsBase(t *testing.T) {
	t.Parallel()
	for _, fit := range []int64{1, 2} {
		t.Run(fmt.Sprint("room for ", fit), func(t *testing.T) {
			f := newFleet(t, "a1", "a2")
			publisher := f.publisher("a1")
			base, baseImage := f.manifest, publisher.fetch(from())
			f.awaitWhole(baseImage)
			f.memory[5<<20]++
			n := f.start("a2", roomFor(fit, base), f.publishAfter(publisher, base))
			n.rank(base)
			before := n.standBy(base, "a1")
			n.rank(f.manifest, base)
			overwritten := os.SameFile(before, n.standBy(f.manifest, "a1"))
			if patched := n.received() == 0; patched != (fit == 2) || overwritten == patched {
				t.Errorf("patched: %v; the base was overwritten: %v", patched, overwritten)
			}
			f.awaitRight(n.fetch(from()))
		})
	}
}
