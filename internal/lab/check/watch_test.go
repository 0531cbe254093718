package check

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// TestMain lets the test binary stand in for a node or an instance. For each
// line that it reads, it maps the snapshot or file of that name, or forks for a while.
func TestMain(m *testing.M) {
	if os.Getenv("CHECK_TEST_CHILD") == "" {
		os.Exit(m.Run())
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println() {
		if lines.Text() == "fork" {
			for range 200 {
				exec.Command("true").Run()
			}
			continue
		}
		var fd int
		if filepath.IsAbs(lines.Text()) {
			fd = must(unix.Open(lines.Text(), unix.O_RDONLY|unix.O_CLOEXEC, 0))
		} else {
			fd = must(unix.MemfdCreate("forktree:"+lines.Text(), unix.MFD_CLOEXEC))
		}
		must(unix.Mmap(fd, 0, 4096, unix.PROT_READ, unix.MAP_PRIVATE))
	}
}

type child struct {
	*exec.Cmd
	in  io.Writer
	out io.Reader
}

// startChild starts a process in a group, or in its own for group 0.
func startChild(t testing.TB, group int) child {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "CHECK_TEST_CHILD=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	c := child{cmd, must(cmd.StdinPipe()), must(cmd.StdoutPipe())}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	return c
}

func (c child) do(line string) child {
	must(fmt.Fprintln(c.in, line))
	must(c.out.Read(make([]byte, 1)))
	return c
}

func watchNode(t testing.TB) (child, *processWatch) {
	node := startChild(t, 0).do("aa") // a node maps the image too, and is no instance
	return node, newProcessWatch([]Node{{Name: "n", PID: func() int { return node.Process.Pid }}})
}

func TestOnlyLiveProcessesWithASnapshotAreInstances(t *testing.T) {
	node, w := watchNode(t)
	group := node.Process.Pid
	startChild(t, 0).do("aa") // another cluster's
	blank, frozen, doomed := startChild(t, group), startChild(t, group).do("aa"), startChild(t, group).do("aa")
	var marks []time.Time
	look := func() { w.scan(); marks = append(marks, time.Now()); w.scan() }

	look()
	frozen.Process.Signal(syscall.SIGSTOP)
	doomed.Process.Kill()
	for unix.Waitid(unix.P_PID, doomed.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR { // leaves a zombie
	}
	look()
	blank.do("bb")
	look()
	startChild(t, group).do("aa").do("bb")
	look()

	h := History{Ended: time.Now()}
	w.finish(&h)
	for i, want := range []int{2, 1, 2, 3} {
		if got := Census(h.Processes).Peak(marks[i], marks[i]); got != want {
			t.Errorf("look %d: %d instances, want %d", i, got, want)
		}
	}
	if h.Found.Counts[OneSnapshot] != 1 || len(h.Unchecked) > 0 {
		t.Errorf("found %v; unchecked %v", h.Found, h.Unchecked)
	}
}

func TestMemoryMayServeTwoSnapshotsOnlyInTurn(t *testing.T) {
	node, w := watchNode(t)
	newMemory := func() string {
		fd := must(unix.MemfdCreate("forktree-memory", unix.MFD_CLOEXEC))
		t.Cleanup(func() { unix.Close(fd) })
		return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd)
	}
	clone := func(memory, snapshot string, violations int) child {
		t.Helper()
		c := startChild(t, node.Process.Pid).do(memory).do(snapshot)
		if w.scan(); w.found.Counts[OneSnapshot] != violations {
			t.Fatalf("with a clone of %s it found %v", snapshot, w.found)
		}
		return c
	}
	reused := newMemory()
	old := []child{clone(reused, "aa", 0), clone(reused, "aa", 0)}
	clone(newMemory(), "bb", 0)
	for _, c := range old {
		c.Process.Kill()
		c.Wait()
	}
	clone(reused, "cc", 0)
	clone(reused, "dd", 1)
}

func TestAForkThatHasNotYetExecedIsNoInstance(t *testing.T) {
	node, w := watchNode(t)
	done := make(chan struct{})
	go func() { node.do("fork"); close(done) }()
	repeat(done, 100*time.Microsecond, w.scan)
	var h History
	if w.finish(&h); len(h.Processes) > 0 || len(h.Unchecked) > 0 {
		t.Errorf("saw %v; unchecked %v", h.Processes, h.Unchecked)
	}
}

func BenchmarkScan(b *testing.B) {
	node, w := watchNode(b)
	for i := range 200 {
		if c := startChild(b, node.Process.Pid); i%2 == 0 {
			c.do("aa")
		}
	}
	time.Sleep(time.Second)
	for b.Loop() {
		w.scan()
	}
	w.finish(&History{})
}

func store(t *testing.T, n Node, sealed *snapshot.Sealed) (path string) {
	s := must(snapshot.OpenStore(filepath.Join(n.Dir, "snapshots"), nil))
	w := must(s.Create(sealed.Manifest()))
	defer w.Close()
	if err := sealed.Each(t.Context(), w.Put); err != nil {
		t.Fatal(err)
	}
	if err := w.Commit(); err != nil {
		t.Fatal(err)
	}
	return s.Path(sealed.Manifest().ID())
}

func TestStoredCopiesAreVerified(t *testing.T) {
	section := func(s string) *io.SectionReader {
		return io.NewSectionReader(bytes.NewReader(bytes.Repeat([]byte(s), 1<<16)), 0, int64(len(s))<<16)
	}
	sealed := must(snapshot.Seal(t.Context(), snapshot.Contents{Runtime: "wasm", Code: section("c"), Memory: section("heap")}))
	id := sealed.Manifest().ID().String()
	corrupt := func(path string) {
		data := must(os.ReadFile(path))
		data[len(data)-1]++
		os.WriteFile(path, data, 0o600)
	}
	for _, c := range []struct {
		name, want string
		second     func(n Node, deployReturns func())
	}{
		{"good", "no promise was broken", func(n Node, returns func()) { store(t, n, sealed); returns() }},
		{"late", "a deploy returned", func(n Node, returns func()) { returns(); time.Sleep(100 * time.Millisecond); store(t, n, sealed) }},
		{"corrupt", "bad chunk", func(n Node, returns func()) { corrupt(store(t, n, sealed)); returns() }},
		{"deleted", "when the run ended", func(n Node, returns func()) { path := store(t, n, sealed); returns(); os.Remove(path) }},
		{"replaced", "no promise was broken", func(n Node, returns func()) { store(t, n, sealed); returns(); store(t, n, sealed) }},
	} {
		nodes := []Node{{Name: "a0", Site: "a", Dir: t.TempDir()}, {Name: "b0", Site: "b", Dir: t.TempDir()}}
		checker := Start(Config{Nodes: nodes, Functions: []Function{{Name: "f"}}})
		began := time.Now()
		store(t, nodes[0], sealed)
		c.second(nodes[1], func() { checker.Deploy(Deploy{Function: "f", Snapshot: id, Began: began, Ended: time.Now()}) })
		if twice := checker.StoredTwice(id); twice != (c.name != "corrupt" && c.name != "deleted") {
			t.Errorf("%s: StoredTwice is %v", c.name, twice)
		}
		if v := Judge(checker.Finish()); !strings.Contains(v.String(), c.want) {
			t.Errorf("%s: want %q in:\n%v", c.name, c.want, v)
		}
	}
}
