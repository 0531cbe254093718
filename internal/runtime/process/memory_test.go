package process_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"golang.org/x/sys/unix"
)

// Each case works on pages that the clone has not been given yet.
func TestLazyCloneFreesMovesAndForksItsMemory(t *testing.T) { bothWays(t, freeMoveAndFork) }

func TestCloneOfARecycledImageFindsNothingOfItsPredecessor(t *testing.T) {
	t.Run(sharing, func(t *testing.T) {
		s := warmUnruly(t, "")
		lazy, _ := s.lazy()
		in := s.clone(lazy.Image)
		expect(t, in, `answer = look(0, 64)`, "intact")
		path := fmt.Sprintf("/proc/self/fd/%d", lazy.Image.MemoryFile().Fd())
		if all, err := os.ReadFile(path); err != nil || bytes.Contains(all, []byte(imagetest.Marker)) {
			t.Errorf("the file that the clone maps has another image's bytes (%v)", err)
		}
		in.Kill()
		<-in.Gone()
		// The kernel grants a write lease only on a file that nobody else has open or mapped.
		file := must(os.Open(path))
		defer file.Close()
		lazy.Image.Recycle() // unlike Close, it waits until the node has let go
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			late := time.Since(began) > 50*time.Millisecond // as long as Image.Recycle waits
			if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err == nil {
				break
			} else if late || err != unix.EAGAIN {
				t.Fatalf("something still holds the file after the clone has gone: %v", err)
			}
		}
	})
}

// bothWays runs a test with clones that copy their memory, and that share it.
func bothWays(t *testing.T, test func(*testing.T)) {
	t.Run(copying, test)
	t.Run(sharing, test)
}

func freeMoveAndFork(t *testing.T) {
	s := warmUnruly(t, `wiped = mmap.mmap(-1, PAGE, flags=mmap.MAP_PRIVATE); wiped.madvise(18); wiped[0] = 7`) // MADV_WIPEONFORK
	lazy, _ := s.lazy()
	in := s.clone(lazy.Image)
	maps := ask(t, in, python(`answer = open("/proc/self/maps").read()`))
	if strings.Contains(maps, "memfd:") == s.fn.CopyMemory {
		t.Errorf("share_memory is %v, and the clone maps:\n%s", !s.fn.CopyMemory, maps)
	}
	expect(t, in, `look(20, 2); area[21*PAGE] = 0; area.madvise(mmap.MADV_DONTNEED, 20*PAGE, 2*PAGE)
answer = look(20, 2)`, "zeros") // the one case of pages that it has
	expect(t, in, `area.madvise(mmap.MADV_DONTNEED, 35*PAGE, 3*PAGE)
answer = look(32, 3), look(35, 3), look(38, 10)`, "('intact', 'zeros', 'intact')")
	expect(t, in, `call("munmap", base + 100*PAGE, 20*PAGE)
call("mremap", base + 96*PAGE, 4*PAGE, 24*PAGE, 0) # grows into the hole
answer = look(96, 4), look(100, 20), look(120, 20)`, "('intact', 'zeros', 'intact')")
	expect(t, in, `call("mremap", base + 203*PAGE, 50*PAGE, 50*PAGE, 3, base + 301*PAGE) # moves over other pages
answer = look(290, 11), look(203, 50, base + 301*PAGE), look(351, 10)`, "('intact', 'intact', 'intact')")
	expect(t, in, `call("mprotect", base + 405*PAGE, PAGE, mmap.PROT_READ)
answer = look(400, 16)`, "intact")
	expect(t, in, `answer = wiped[0]`, "0")
	// More children than may live at once, so the dead ones must be forgotten.
	expect(t, in, `answer = 0
for n in range(210):
    if os.fork() == 0:
        area.madvise(mmap.MADV_DONTNEED, 700*PAGE, PAGE)
        os._exit(0 if (look(500 + n % 200, 1), look(700, 1), look(35, 3)) == ("intact", "zeros", "zeros") else 1)
    answer += os.wait()[1]
answer = answer, look(500, 300)`, "(0, 'intact')")
}

func TestServerOfSeveralProcessesIsCloned(t *testing.T) { bothWays(t, cloneSeveralProcesses) }

func cloneSeveralProcesses(t *testing.T) {
	s := warmUnruly(t, `near, far = socket.socketpair()
if os.fork() == 0:
    area.madvise(mmap.MADV_DONTNEED, 0, PAGE)
    while far.recv(1):
        far.send(f"{look(0, 1)} {look(1, 1000)}".encode())`)
	lazy, _ := s.lazy()
	expect(t, s.clone(lazy.Image), `near.send(b"?"); answer = near.recv(99).decode(), look(0, 1000)`, "('zeros intact', 'intact')")
}

func TestCloneWhosePagesAreLostIsKilledBeforeAnswering(t *testing.T) { bothWays(t, losePages) }

func losePages(t *testing.T) {
	s := warmUnruly(t, "pass")
	lazy, stop := s.lazy()
	in := s.clone(lazy.Image)
	expect(t, in, `answer = look(0, 1)`, "intact")
	stop()
	time.AfterFunc(200*time.Millisecond, func() { lazy.Image.Lose(errors.New("no holder is left")) })
	if answer, err := in.Invoke(context.Background(), nil, python(`answer = look(0, PAGES)`)); !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("got %q, %v", answer, err)
	}
	<-in.Gone()
}

func TestCloneThatOutgrowsItsBudgetTakesNoMore(t *testing.T) { bothWays(t, outgrowBudget) }

func outgrowBudget(t *testing.T) {
	s := warmUnruly(t, "pass")
	in := s.clone(s.whole())
	expect(t, in, `global hog; hog = b"x" * (100 << 20)`, "")
	var err error
	for began := time.Now(); err == nil && time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		_, err = in.Invoke(context.Background(), nil, python(""))
	}
	if !errors.Is(err, runtime.ErrNotStarted) {
		t.Errorf("got %v", err)
	}
}

const nodeVariable, slowDeath = "FORKTREE_TEST_NODE", "node, slowly"

// The copy needs no other missing page to tell what it has read: it goes straight
// to a file that the test holds open.
const (
	prepareWitness = `global witness, to
file = open("/tmp/witness", "w+b"); file.write(b"?"); file.flush()
witness = mmap.mmap(file.fileno(), 1)
to = ctypes.addressof(ctypes.c_char.from_buffer(witness))`
	copyPage = `ctypes.memmove(to, base + %d*PAGE, 1)`
)

// TestNodeProcess is the next test's node, in a process of its own. It prints
// its clone's number once that waits for a page that will never come.
func TestNodeProcess(t *testing.T) {
	if os.Getenv(nodeVariable) != "" {
		bothWays(t, beNode)
	}
}

func beNode(t *testing.T) {
	s := warmUnruly(t, "pass")
	lazy, stop := s.lazy()
	in := s.clone(lazy.Image)
	expect(t, in, prepareWitness, "")
	expect(t, in, fmt.Sprintf(copyPage, 3), "")
	stop()
	manifest, page := lazy.Image.Manifest(), os.Getpagesize()
	var withheld []int
	for i := manifest.CodeChunks(); i < manifest.Chunks(); i++ {
		_, offset, size := manifest.Extent(i)
		plain := make([]byte, size)
		s.contents.Memory.ReadAt(plain, offset)
		if bytes.Contains(plain, bytes.Repeat([]byte{1 + 600%251}, page)) {
			withheld = append(withheld, i)
		} else {
			lazy.Feed(i)
		}
	}
	wants := lazy.Image.Wants()
	go in.Invoke(context.Background(), nil, python(fmt.Sprintf(copyPage, 600)))
	for i, ok := wants.Next(); !ok || !slices.Contains(withheld, i); i, ok = wants.Next() {
		if !ok {
			<-wants.More()
		}
	}
	if os.Getenv(nodeVariable) == slowDeath {
		// A dying process closes its descriptors before its children are told.
		// That moment is drawn out here.
		for _, entry := range must(os.ReadDir("/proc/self/fd")) {
			if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); strings.Contains(target, "userfaultfd") {
				unix.Dup2(0, must(strconv.Atoi(entry.Name())))
			}
		}
		time.Sleep(300 * time.Millisecond)
	}
	fmt.Println(in.PID())
	io.Copy(io.Discard, os.Stdin)
}

func TestCloneNeverReadsZeros(t *testing.T) { bothWays(t, killAroundAWaitingClone) }

func killAroundAWaitingClone(t *testing.T) {
	processtest.Need(t, "unruly")
	way := path.Base(t.Name())
	for _, victim := range []string{"node", slowDeath, "warden", "both"} {
		t.Run(victim, func(t *testing.T) {
			t.Parallel()
			node := exec.Command(os.Args[0], "-test.run=^TestNodeProcess$/"+way)
			node.Env, node.Stderr = append(os.Environ(), nodeVariable+"="+victim), t.Output()
			node.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			defer must(node.StdinPipe()).Close()
			said := bufio.NewReader(must(node.StdoutPipe()))
			if err := node.Start(); err != nil {
				t.Fatal(err)
			}
			defer node.Wait()
			defer node.Process.Kill()
			var clone, warden int
			if _, err := fmt.Fscanln(said, &clone); err != nil {
				t.Fatalf("%v: %s", err, must(io.ReadAll(said)))
			}
			_, parent, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", clone)))), "PPid:")
			fmt.Sscan(parent, &warden)
			witness := must(os.Open(fmt.Sprintf("/proc/%d/root/tmp/witness", clone)))
			defer witness.Close()
			ended := must(unix.PidfdOpen(clone, 0))
			defer unix.Close(ended)

			target := cmp.Or(map[string]int{"warden": warden, "both": -node.Process.Pid}[victim], node.Process.Pid)
			if err := syscall.Kill(target, syscall.SIGKILL); err != nil {
				t.Fatal(err)
			}
			for n, err := 0, error(unix.EINTR); n <= 0; n, err = unix.Poll([]unix.PollFd{{Fd: int32(ended), Events: unix.POLLIN}}, 60_000) {
				if err != unix.EINTR {
					t.Fatal("the clone outlives its ", victim)
				}
			}
			if got := must(io.ReadAll(witness)); got[0] != 1+3 {
				t.Errorf("the clone read %d from a page that never came", got[0])
			}
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// glibc from 2.41 and BoringSSL keep random state there, which a clone's workers would else share.
func TestPagesThatForksMustNotInheritStaySoInAClone(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		s := warmUnruly(t, `area.madvise(18, 500 * PAGE, PAGE) # MADV_WIPEONFORK, in the midst of what clones map`)
		lazy, _ := s.lazy()
		for _, in := range []runtime.Instance{s.clone(s.onStandby()), s.clone(lazy.Image)} {
			expect(t, in, `born = look(500, 1); area[500 * PAGE] = 1
child = os.fork() or os._exit(look(499, 1) + look(500, 1) + look(501, 1) != "intactzerosintact")
answer = born, os.waitpid(child, 0)[1]`, "('zeros', 0)")
		}
	})
}
