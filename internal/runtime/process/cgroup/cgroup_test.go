package cgroup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The main thread must not be the one that a test locks.
func init() { runtime.LockOSThread() }

func newGroup(t testing.TB, tasks int64) *Group {
	testenv.Need(t, Check() == nil, fmt.Sprintf("cgroups that it may write to (%v)", Check()))
	g, err := New(tasks)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Remove)
	return g
}

func shell(t *testing.T, g *Group, script string) (printed string, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var out bytes.Buffer
	cmd := exec.Command("sh", "-c", script)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &out, &out, &syscall.SysProcAttr{}
	before, _ := os.ReadFile("/proc/thread-self/cgroup")
	if err := g.Start(cmd); err != nil {
		t.Fatal(err)
	}
	if after, _ := os.ReadFile("/proc/thread-self/cgroup"); !bytes.Equal(before, after) {
		t.Errorf("the thread that started it is left in\n%s", after)
	}
	err = cmd.Wait()
	return out.String(), err
}

func TestKernelBoundsMemory(t *testing.T) {
	const hog = "exec dd if=/dev/zero of=/dev/null bs=64M count=1"
	g := newGroup(t, 8)
	for _, limit := range []int64{128 << 20, Unlimited, 32 << 20} {
		if err := g.LimitMemory(limit); err != nil {
			t.Fatal(err)
		}
		printed, err := shell(t, g, hog)
		if tooSmall := limit == 32<<20; (err != nil) != tooSmall || g.RanOutOfMemory() != tooSmall {
			t.Errorf("64 MB, with a limit of %d: %v, %s", limit>>20, err, printed)
		}
	}
}

func TestKernelBoundsTasks(t *testing.T) {
	const three = "(true; (true; true); true); true"
	if printed, err := shell(t, newGroup(t, 3), three); err != nil {
		t.Errorf("three processes of three: %v, %s", err, printed)
	}
	if printed, _ := shell(t, newGroup(t, 2), three); !strings.Contains(printed, "fork") {
		t.Errorf("three processes of two printed %q", printed)
	}
}

// asNode makes the test binary a node that prints the folders of a new, empty group, and waits for its input to end.
const asNode = "FORKTREE_TEST_CGROUP_NODE"

func TestMain(m *testing.M) {
	if os.Getenv(asNode) == "" {
		m.Run()
		return
	}
	if g, _ := New(1); g != nil {
		_ = json.NewEncoder(os.Stdout).Encode(g.folders)
		_, _ = io.Copy(io.Discard, os.Stdin)
	}
}

func startNode(t *testing.T, namespaces uintptr) (folders map[string]string, kill func()) {
	cmd := exec.Command("/proc/self/exe")
	cmd.Env, cmd.SysProcAttr = []string{asNode + "=1"}, &syscall.SysProcAttr{Cloneflags: namespaces}
	_, _ = cmd.StdinPipe()
	printed, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	t.Cleanup(func() { kill(); Sweep() })
	if err := json.NewDecoder(printed).Decode(&folders); err != nil || len(folders) == 0 {
		t.Fatalf("the other node made no group: %v", err)
	}
	return folders, kill
}

func expectFolders(t *testing.T, folders map[string]string, there bool) {
	t.Helper()
	for _, folder := range folders {
		if _, err := os.Stat(folder); (err == nil) != there {
			t.Errorf("%s should stay: %t", folder, there)
		}
	}
}

func TestOnlyGroupsOfKilledNodesAreSwept(t *testing.T) {
	for name, namespaces := range map[string]uintptr{"in one pid namespace": 0, "in two": syscall.CLONE_NEWPID} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1)
			others, kill := startNode(t, namespaces) // which sweeps as it starts
			Sweep()
			expectFolders(t, g.folders, true)
			expectFolders(t, others, true)
			kill()
			Sweep()
			expectFolders(t, g.folders, true)
			if namespaces == 0 { // a living node elsewhere may have the number 1 too
				expectFolders(t, others, false)
			}
		})
	}
}

// BenchmarkStart times a program's life: in no group, started in one, and moved to one afterwards.
func BenchmarkStart(b *testing.B) {
	for _, way := range []string{"none", "started", "moved"} {
		b.Run(way, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for b.Loop() {
				b.StopTimer()
				time.Sleep(50 * time.Millisecond) // the kernel's lock is cheap only while it is in use
				b.StartTimer()
				var g, at *Group
				if way != "none" {
					g = newGroup(b, 8)
				}
				if way == "started" {
					at = g
				}
				cmd := exec.Command("true")
				cmd.SysProcAttr = &syscall.SysProcAttr{}
				err := errors.Join(g.LimitMemory(1<<30), at.Start(cmd))
				if err == nil && way == "moved" {
					err = g.manager.AddPid("", cmd.Process.Pid)
				}
				if err := errors.Join(err, cmd.Wait()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// weightOf is in the unit of either version.
func weightOf(folder string) (weight int) {
	for _, name := range []string{"cpu.weight", "cpu.shares"} {
		if text, err := os.ReadFile(filepath.Join(folder, name)); err == nil {
			weight, _ = strconv.Atoi(strings.TrimSpace(string(text)))
		}
	}
	return weight
}

func TestGroupYieldsOnlyForAWhile(t *testing.T) {
	g := newGroup(t, 1)
	folder := cmp.Or(g.folders["cpu"], g.folders[""])
	usual := weightOf(folder)
	end := g.Yield(time.Hour)
	yielding := weightOf(folder)
	end()
	if yielding >= usual || weightOf(folder) != usual {
		t.Fatalf("its weight went from %d to %d, and then to %d", usual, yielding, weightOf(folder))
	}
	g.Yield(time.Millisecond)
	for began := time.Now(); weightOf(folder) != usual; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it still yields")
		}
	}
}
