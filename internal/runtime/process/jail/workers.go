package jail

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Workers follows some of a cell's processes, to tell whether a signal has killed any.
type Workers struct {
	Cell *Cell
	List func() []int // their numbers inside the cell; it is asked only when the cell has a new process

	mu     sync.Mutex // guards the rest
	seen   []int
	known  map[int]*Worker
	killed int
	closed bool
}

// A Worker is one of them.
type Worker struct {
	pidfd, outerPID int
	status          atomic.Uint32
}

// Status is how it had ended by the last call of Killed. It is 0 for one that lives, and for nil.
func (p *Worker) Status() unix.WaitStatus {
	if p == nil {
		return 0
	}
	return unix.WaitStatus(p.status.Load())
}

// Follow returns the process with that number inside the cell, listed or not, or nil if there is none.
func (w *Workers) Follow(pid int) *Worker {
	w.mu.Lock()
	defer w.mu.Unlock()
	if pid != 0 && !w.closed && w.known[pid] == nil {
		w.follow([]int{pid})
	}
	return w.known[pid]
}

// Followed returns those that are not known to have ended.
func (w *Workers) Followed() []*Worker {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Values(w.known))
}

// Killed counts those that have been, or are dying now. It knows only of those that were alive at an earlier call.
func (w *Workers) Killed() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.known, func(_ int, p *Worker) bool {
		status, ended := p.end()
		if ended && status.Signaled() && status.Signal() != unix.SIGPIPE { // which any client can cause, by leaving
			w.killed++
		}
		if ended {
			p.status.Store(uint32(status))
			unix.Close(p.pidfd)
		}
		return ended
	})
	all := w.Cell.PIDs()
	if !w.closed && len(all) > 1 && slices.ContainsFunc(all, func(pid int) bool { return !slices.Contains(w.seen, pid) }) {
		w.follow(w.List())
	}
	w.seen = all
	return w.killed
}

func (w *Workers) follow(pids []int) {
	if w.known == nil {
		w.known = map[int]*Worker{}
	}
	for outer := range w.Cell.outerPIDs {
		inner := innerPID(outer)
		if _, known := w.known[inner]; known || !slices.Contains(pids, inner) {
			continue
		}
		if pidfd, err := unix.PidfdOpen(outer, 0); err == nil {
			w.known[inner] = &Worker{pidfd: pidfd, outerPID: outer}
		}
	}
}

// end tells of a process's end before that has closed any of its sockets.
func (p *Worker) end() (_ unix.WaitStatus, ended bool) {
	const flags, exitCode, exiting = 6, 49, 0x4 // fields after the name, and PF_EXITING
	stat := read(fmt.Sprint("/proc/", p.outerPID), "stat")
	if unix.PidfdSendSignal(p.pidfd, 0, nil, 0) == unix.ESRCH { // its parent has collected it
		info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
		_ = unix.IoctlPidfdInfo(p.pidfd, &info) // before Linux 6.15 the status is lost, and stays 0
		return unix.WaitStatus(info.Exit_code), true
	}
	fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
	if len(fields) <= exitCode {
		return 0, false
	}
	bits, _ := strconv.Atoi(fields[flags])
	status, _ := strconv.Atoi(fields[exitCode])
	return unix.WaitStatus(status), bits&exiting != 0
}

// Close follows the cell's end.
func (w *Workers) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.known {
		unix.Close(p.pidfd)
	}
	w.known, w.closed = nil, true
}
