package image_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"
	"unsafe"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/image/private"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The test binary plays other parts when this variable names one.
const partVariable = "IMAGE_TEST_PART"

const cannotMount = 3 // an exit status

func TestMain(m *testing.M) {
	var err error
	switch part := os.Getenv(partVariable); part {
	case "careful clone", "careless clone":
		err = playClone(part == "careful clone")
	case "huge pages":
		err = playHugePages(os.Args[1])
	case "no userfaultfd":
		if err = forbidUserfaultfd(); err == nil {
			os.Exit(m.Run())
		}
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func part(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], args...)
	cmd.Env = append(os.Environ(), partVariable+"="+name)
	return cmd
}

func mapLazily(file *os.File, guard private.Guard) (memory []byte, base uintptr, uffd *os.File, err error) {
	if memory, err = unix.Mmap(-1, 0, memoryBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return nil, 0, nil, err
	}
	base = uintptr(unsafe.Pointer(&memory[0]))
	uffd, err = private.Map(file, base, memoryBytes, guard)
	return memory, base, uffd, err
}

// playClone maps descriptor 3, and sends its userfaultfd over descriptor 4. For
// each offset that it is told, it prints the byte there and then overwrites it.
func playClone(keepUffd bool) error {
	guard, err := strconv.Atoi(os.Args[1])
	if err != nil {
		return err
	}
	memory, base, uffd, err := mapLazily(os.NewFile(3, "memory"), private.Guard(guard))
	if err != nil {
		return err
	}
	defer uffd.Close()
	if err := unix.Sendmsg(4, []byte{0}, unix.UnixRights(int(uffd.Fd())), nil, 0); err != nil {
		return err
	}
	if !keepUffd {
		uffd.Close()
	}
	fmt.Println(base)
	for {
		var at int
		if _, err := fmt.Scanln(&at); err != nil {
			return err
		}
		fmt.Println(memory[at])
		memory[at] = 0
	}
}

type clone struct {
	t         *testing.T
	in        io.Writer
	answers   chan byte
	stopWatch func() // closes the node's only copy of the userfaultfd, as the node's death would
}

func startClone(t *testing.T, img *image.Image, kind string) *clone {
	testenv.Need(t, image.LazySupported() == nil, "userfaultfd")
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	defer theirs.Close()
	cmd := part(kind, fmt.Sprint(img.Guard()))
	cmd.ExtraFiles, cmd.Stderr = []*os.File{img.MemoryFile(), theirs}, os.Stderr
	c := &clone{t: t, answers: make(chan byte, 1)}
	c.in, err = cmd.StdinPipe()
	check(t, err)
	pipe, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })

	out := bufio.NewReader(pipe)
	var base uintptr
	_, err = fmt.Fscanln(out, &base)
	check(t, err)
	uffd := receiveFile(t, pair[0])
	defer uffd.Close()
	c.stopWatch, err = img.Watch(uffd, base)
	check(t, err)
	t.Cleanup(c.stopWatch)
	go func() {
		for b := byte(0); ; c.answers <- b {
			if _, err := fmt.Fscanln(out, &b); err != nil {
				return
			}
		}
	}()
	return c
}

func receiveFile(t *testing.T, socket int) *os.File {
	control := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	check(t, err)
	messages, err := unix.ParseSocketControlMessage(control)
	check(t, err)
	fds, err := unix.ParseUnixRights(&messages[0])
	check(t, err)
	return os.NewFile(uintptr(fds[0]), "userfaultfd")
}

func (c *clone) ask(at int) { fmt.Fprintln(c.in, at) }

func (c *clone) expect(want byte) {
	c.t.Helper()
	select {
	case got := <-c.answers:
		if got != want {
			c.t.Fatalf("the clone read %d, want %d", got, want)
		}
	case <-time.After(30 * time.Second):
		c.t.Fatal("the clone did not answer")
	}
}

func (c *clone) expectSilence() {
	c.t.Helper()
	select {
	case got := <-c.answers:
		c.t.Fatalf("the clone read %d from a page that is not there", got)
	case <-time.After(300 * time.Millisecond):
	}
}

func awaitFault(img *image.Image) {
	wants := img.Wants()
	defer wants.Close()
	if _, ok := wants.Next(); !ok {
		<-wants.More()
	}
}

// eachKind runs a test on a sparse image, a dense one, one in reused memory, and one whose
// blank was taken before it was finished.
func eachKind(t *testing.T, test func(t *testing.T, f *imagetest.Feeder, memory []byte)) {
	contents, memory := imagetest.Synthetic(1, memoryBytes, 0.5)
	t.Run("sparse", func(t *testing.T) { test(t, imagetest.Empty(t, contents), memory) })
	t.Run("dense", func(t *testing.T) { test(t, imagetest.EmptyDense(t, contents, true), memory) })
	t.Run("recycled", func(t *testing.T) { test(t, imagetest.EmptyRecycled(t, contents), memory) })
	t.Run("untouched", func(t *testing.T) { test(t, imagetest.EmptyDense(t, contents, false), memory) })
}

func TestClonesShareFaultsButNotWrites(t *testing.T) { eachKind(t, shareFaultsButNotWrites) }

func shareFaultsButNotWrites(t *testing.T, f *imagetest.Feeder, memory []byte) {
	first, second := startClone(t, f.Image, "careful clone"), startClone(t, f.Image, "careful clone")
	const at = 5*snapshot.ChunkSize + 8192
	first.ask(at)
	second.ask(at)
	first.expectSilence()
	f.FeedFaults()
	first.expect(memory[at])
	second.expect(memory[at])
	if f.Image.Count() != 1 {
		t.Errorf("%d chunks were fetched for one page", f.Image.Count())
	}
	for page := 0; page < memoryBytes; page += 4096 {
		if page != at {
			first.ask(page)
			first.expect(memory[page])
			second.ask(page) // after the first has overwritten its own copy
			second.expect(memory[page])
		}
	}
}

// This is the trap: it shows what the kernel does, and that the node notices.
func TestClosingTheLastUserfaultfdGivesZerosAndPoisonsTheImage(t *testing.T) {
	f, _ := empty(t)
	c := startClone(t, f.Image, "careless clone")
	c.ask(4096)
	awaitFault(f.Image)
	c.stopWatch()
	c.expect(0)

	if err := f.Image.Put(sealed(t, f, f.Image.Manifest().CodeChunks())); !errors.Is(err, image.ErrPoisoned) {
		t.Errorf("filling over the zeros: %v", err)
	}
	<-f.Image.Lost()
}

func TestCloneReachesOnlyWhatHasArrived(t *testing.T) {
	eachKind(t, func(t *testing.T, f *imagetest.Feeder, memory []byte) {
		c, first := startClone(t, f.Image, "careful clone"), f.Image.Manifest().CodeChunks()
		for _, i := range []int{1, 2, 3, 5} {
			f.Feed(first + i)
		}
		const written, gap = 2 * snapshot.ChunkSize, 4 * snapshot.ChunkSize
		c.ask(written)
		c.expect(memory[written])
		c.ask(gap) // in the same huge page
		c.expectSilence()
		f.Feed(first + 4)
		c.expect(memory[gap])
		c.ask(gap + 2*snapshot.ChunkSize)
		c.expectSilence()

		f.FeedAll()
		c.expect(memory[gap+2*snapshot.ChunkSize])
		c.ask(memoryBytes - 4096)
		c.expect(memory[memoryBytes-4096])
		c.ask(written)
		c.expect(0)
	})
}

func TestCloneThatKeepsItsUserfaultfdNeverReadsZeros(t *testing.T) { eachKind(t, neverReadZeros) }

func neverReadZeros(t *testing.T, f *imagetest.Feeder, _ []byte) {
	waiting, later := startClone(t, f.Image, "careful clone"), startClone(t, f.Image, "careful clone")
	waiting.ask(4096)
	awaitFault(f.Image)
	waiting.stopWatch()
	later.stopWatch()
	f.Image.Close()
	later.ask(8192)
	waiting.expectSilence()
	later.expectSilence()
}

func TestHugePagesGiveZerosAfterPwriteButNotAfterCopy(t *testing.T) {
	testenv.Need(t, image.LazySupported() == nil, "userfaultfd")
	cmd := part("huge pages", t.TempDir())
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNS}
	if os.Getuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	out, err := cmd.CombinedOutput()
	testenv.Need(t, cmd.ProcessState != nil && cmd.ProcessState.ExitCode() != cannotMount, "a tmpfs with huge pages, in a mount namespace")
	if want := "pwrite: zero\ncopy: fault\n"; err != nil || string(out) != want {
		t.Errorf("got %q (%v), want %q", out, err, want)
	}
}

// playHugePages fills the first chunk of a file on huge pages in each way, and
// prints what touching the second chunk does.
func playHugePages(dir string) error {
	if unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") != nil || unix.Mount("tmpfs", dir, "tmpfs", 0, "huge=always") != nil {
		os.Exit(cannotMount)
	}
	data := bytes.Repeat([]byte{1}, snapshot.ChunkSize)
	for _, way := range []string{"pwrite", "copy"} {
		file, err := os.Create(filepath.Join(dir, way))
		if err != nil {
			return err
		}
		if err = file.Truncate(memoryBytes); err == nil && way == "pwrite" {
			_, err = file.WriteAt(data, 0)
		} else if err == nil {
			var shared []byte
			if shared, err = unix.Mmap(int(file.Fd()), 0, memoryBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
				err = image.CopyInto(shared, data)
			}
		}
		if err != nil {
			return err
		}
		outcome, err := touchSecondChunk(file)
		if err != nil {
			return err
		}
		fmt.Printf("%s: %s\n", way, outcome)
	}
	return nil
}

func touchSecondChunk(file *os.File) (string, error) {
	memory, _, uffd, err := mapLazily(file, private.GuardHoles)
	if err != nil {
		return "", err
	}
	outcome := make(chan string, 2)
	go func() {
		if _, err := uffd.Read(make([]byte, 32)); err == nil {
			outcome <- "fault"
		}
	}()
	go func() { outcome <- map[bool]string{true: "zero", false: "data"}[memory[snapshot.ChunkSize] == 0] }()
	return <-outcome, nil
}

func forbidUserfaultfd() error {
	return seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: seccomp.Policy{
		DefaultAction: seccomp.ActionAllow,
		Syscalls:      []seccomp.SyscallGroup{{Action: seccomp.ActionErrno, Names: []string{"userfaultfd"}}},
	}})
}

func TestWholeImagesWorkWithoutUserfaultfd(t *testing.T) {
	if os.Getenv(partVariable) == "" {
		if out, err := part("no userfaultfd", "-test.run", t.Name()).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	if image.LazySupported() == nil {
		t.Fatal("the filter did not hide userfaultfd")
	}
	contents, want := imagetest.Synthetic(1, memoryBytes, 0.5)
	img := imagetest.New(t, contents)
	memory, err := unix.Mmap(-1, 0, memoryBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	_, err = private.Map(img.MemoryFile(), uintptr(unsafe.Pointer(&memory[0])), memoryBytes, img.Guard())
	check(t, err)
	if !bytes.Equal(memory, want) {
		t.Error("the memory differs")
	}
}
