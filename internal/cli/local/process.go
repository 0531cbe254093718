package local

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A process names one process for good. Its pid alone does not, because the
// kernel hands pids out again. It leads a process group.
type process struct {
	PID        int    `json:"pid"`
	StartTicks uint64 `json:"start_ticks"` // clock ticks from boot
	Boot       string `json:"boot"`
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(id))
})

// spawn starts cmd in a process group of its own, and reaps it when it ends.
func spawn(cmd *exec.Cmd, detach, ownSession bool) (process, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: !ownSession, Setsid: ownSession, Pdeathsig: syscall.SIGKILL}
	if detach {
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	}
	var p process
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the forking thread ends, so hold on to it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := cmd.Start(); err != nil {
			started <- err
			return
		}
		stat, err := readStat(cmd.Process.Pid)
		if err != nil {
			cmd.Process.Kill()
		}
		p = process{PID: cmd.Process.Pid, StartTicks: stat.startTicks, Boot: bootID()}
		started <- err
		cmd.Wait()
	}()
	err := <-started
	return p, err
}

func (p process) alive() bool {
	if p.PID <= 0 || p.Boot != bootID() {
		return false
	}
	stat, err := readStat(p.PID)
	return err == nil && stat.startTicks == p.StartTicks && !stat.ended
}

// signalGroup signals the process and its children, unless it has ended: after
// that its number may be another group's.
func (p process) signalGroup(signal syscall.Signal) error {
	if !p.alive() {
		return os.ErrProcessDone
	}
	return syscall.Kill(-p.PID, signal)
}

// groupAlive reports whether the process or any of its children still runs.
func (p process) groupAlive() bool {
	if p.PID <= 0 || p.Boot != bootID() {
		return false
	}
	if leader, err := readStat(p.PID); err == nil {
		if leader.startTicks != p.StartTicks {
			return false // a pid is reused only once its group is empty
		}
		if !leader.ended {
			return true
		}
	}
	if errors.Is(syscall.Kill(-p.PID, 0), syscall.ESRCH) {
		return false
	}
	// Members remain, but where init reaps nothing they may all be zombies.
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if stat, err := readStat(pid); err == nil && stat.group == p.PID && !stat.ended {
				return true
			}
		}
	}
	return false
}

// eventually reports whether the condition came true in time.
func eventually(within time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(within); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// procStat is the part of /proc/PID/stat that matters here.
type procStat struct {
	group      int
	startTicks uint64
	// ended is true of a zombie whose every thread is gone. Until then the
	// process still holds its ports and files.
	ended bool
}

func readStat(pid int) (procStat, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return procStat{}, err
	}
	return parseStat(string(text))
}

func parseStat(text string) (procStat, error) {
	// The second field is the program's name, which may hold anything.
	fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
	const state, group, threads, start = 0, 2, 17, 19
	if len(fields) <= start {
		return procStat{}, fmt.Errorf("too few fields in %q", text)
	}
	groupID, groupErr := strconv.Atoi(fields[group])
	threadCount, threadsErr := strconv.Atoi(fields[threads])
	ticks, startErr := strconv.ParseUint(fields[start], 10, 64)
	ended := (fields[state] == "Z" || fields[state] == "X") && threadCount <= 1
	return procStat{group: groupID, startTicks: ticks, ended: ended}, errors.Join(groupErr, threadsErr, startErr)
}
