package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/poll"
)

// An allocator hands out the cores that this process may use. Each has a lock
// file, so suites that one user runs at once take turns too.
type allocator struct {
	dir     string
	allowed []int
}

func openAllocator() (allocator, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return allocator{}, err
	}
	a := allocator{dir: filepath.Join(os.TempDir(), fmt.Sprint("forktree-test-cores-", os.Getuid()))}
	for id := 0; a.size() < set.Count(); id++ {
		if set.IsSet(id) {
			a.allowed = append(a.allowed, id)
		}
	}
	return a, os.MkdirAll(a.dir, 0o700)
}

func (a allocator) size() int { return len(a.allowed) }

// take waits until the least are free, and takes up to the most. It holds none while it waits, so two suites cannot block each other.
func (a allocator) take(ctx context.Context, least, most int) (cores, error) {
	for ctx.Err() == nil {
		free, err := a.lockFree(most)
		if err == nil && len(free.ids) >= least {
			return free, nil
		}
		if free.release(); err != nil {
			return cores{}, err
		}
		poll.Sleep(ctx, 10*time.Millisecond)
	}
	return cores{}, context.Cause(ctx)
}

func (a allocator) lockFree(most int) (free cores, err error) {
	for _, id := range a.allowed {
		if len(free.ids) == most {
			break
		}
		lock, err := os.OpenFile(filepath.Join(a.dir, strconv.Itoa(id)), os.O_CREATE|os.O_RDONLY, 0o600)
		if err != nil {
			return free, err
		}
		if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
			if lock.Close(); errors.Is(err, unix.EWOULDBLOCK) {
				continue
			}
			return free, err
		}
		free.ids, free.locks = append(free.ids, id), append(free.locks, lock)
	}
	return free, nil
}

// cores belong to their taker until release.
type cores struct {
	ids   []int
	locks []*os.File
}

func (c cores) release() {
	for _, lock := range c.locks {
		lock.Close()
	}
}

// command runs a program, and all that it starts, on these cores. Its process group ends with ctx.
func (c cores) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	list := make([]string, len(c.ids))
	for i, id := range c.ids {
		list[i] = strconv.Itoa(id)
	}
	cmd := exec.CommandContext(ctx, "taskset", slices.Concat([]string{"-c", strings.Join(list, ","), program}, args)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// usage is in seconds, summed over some cores.
type usage struct {
	idle     float64
	withheld float64 // by the host of a virtual machine
}

// usage counts from the machine's start.
func (c cores) usage() (sum usage, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return usage{}, err
	}
	stat, err := proc.Stat()
	for _, id := range c.ids {
		core := stat.CPU[int64(id)]
		sum.idle += core.Idle + core.Iowait
		sum.withheld += core.Steal
	}
	return sum, err
}
