package cores

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestIdleCoresAreThoseWithinAffinityAndQuota(t *testing.T) {
	type files map[string]string
	legacy := files{"a/cpu.cfs_quota_us": "50000\n", "a/cpu.cfs_period_us": "100000\n"}
	for name, c := range map[string]struct {
		before, after files
		count, idle   float64
	}{
		"no quota":     {files{"a/cpu.max": "max 100000"}, nil, 2, 1.25},
		"a wide quota": {files{"a/cpu.max": "800000 100000"}, nil, 2, 1.25},
		"a parent's":   {files{"a/cpu.max": "150000 100000", "a/b/cpu.max": "max 100000"}, files{"a/cpu.stat": "usage_usec 1000000\n"}, 1.5, 0.5},
		"version 1":    {legacy, files{"a/cpuacct.usage": "250000000\n"}, 0.5, 0.25},
		"throttled":    {legacy, files{"a/cpu.stat": "nr_periods 9\nnr_throttled 1\n"}, 0.5, 0},
	} {
		root := t.TempDir()
		write := func(contents files) {
			for path, text := range contents {
				if err := os.WriteFile(filepath.Join(root, path), []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
		if err := os.MkdirAll(root+"/a/b", 0o700); err != nil {
			t.Fatal(err)
		}
		const stat = "cpu  9 9 9 900 0\ncpu0 1 1 1 %d 0\ncpu1 1 1 1 %d 0\ncpu2 1 1 1 %d 0\nintr 5\n"
		write(c.before)
		write(files{"stat": fmt.Sprintf(stat, 100, 100, 100)})
		var allowed unix.CPUSet
		allowed.Set(1)
		allowed.Set(2)
		m, began := newMachine(root+"/stat", allowed, root+"/a/b"), time.Now()
		m.Idle(began)
		write(c.after)
		write(files{"stat": fmt.Sprintf(stat, 200, 200, 125)})
		if idle := m.Idle(began.Add(time.Second)); m.Count() != c.count || idle != c.idle {
			t.Errorf("%s: %v of %v cores are idle, want %v of %v", name, idle, m.Count(), c.idle, c.count)
		}
	}
}

func TestTreeClockCountsAChildsWork(t *testing.T) {
	// The shell only waits. Its child computes until its output is closed.
	cmd := exec.Command("sh", "-c", "yes; true")
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait()
	defer output.Close()
	clock, buffer := TreeClock(cmd.Process.Pid), make([]byte, 1<<16)
	for began := time.Now(); time.Since(began) < time.Minute; {
		if _, err := output.Read(buffer); err != nil {
			t.Fatal(err)
		}
		if clock() > 20*time.Millisecond {
			return
		}
	}
	t.Errorf("the clock stands at %v", clock())
}
