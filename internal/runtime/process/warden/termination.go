package warden

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A termination passes SIGTERM on after the server's first process has ended, since a shell does not.
//
// A process that has a parent is left to that parent, which may still need it. The others are
// signalled once each: first those that serve or are above one that does, and when all of those
// have ended, the rest, such as a proxy beside the server or the reader of its log.
//
// A shell puts its trap off until its foreground command has ended. So one that has outlived its signal for long counts as gone.
type termination struct {
	serving   map[int]bool
	signalled map[int]time.Time
	ran       []int         // as the termination began, and so not by a trap
	patience  time.Duration // with a shell, which may be passing the signal on
	othersBy  time.Time     // when the rest get theirs even so, since a server may never end
}

func newTermination(order Order) *termination {
	t := &termination{
		serving: map[int]bool{}, signalled: map[int]time.Time{}, ran: serversProcesses(),
		patience: order.HeadStart / 2, othersBy: time.Now().Add(order.HeadStart),
	}
	for _, pid := range order.Serving {
		for ; pid > 1; pid = parentOf(pid) {
			t.serving[pid] = true
		}
	}
	return t
}

// advance is for whenever a process may have lost its parent.
func (t *termination) advance() {
	due := slices.DeleteFunc(serversProcesses(), func(pid int) bool { return !t.isAbandoned(pid) })
	if serving := slices.DeleteFunc(slices.Clone(due), func(pid int) bool { return !t.serving[pid] }); len(serving) > 0 &&
		time.Now().Before(t.othersBy) {
		due = serving
	}
	for _, pid := range due {
		if _, done := t.signalled[pid]; !done {
			t.signalled[pid] = cmp.Or(t.signalled[parentOf(pid)], time.Now()) // nested shells get one patience together
			_ = unix.Kill(pid, unix.SIGTERM)                                  // it may just have ended
		}
	}
}

func (t *termination) isAbandoned(pid int) bool {
	parent := parentOf(pid)
	at, signalled := t.signalled[parent]
	return parent == 1 || signalled && time.Since(at) > t.patience && slices.Contains(t.ran, pid) && isShell(parent)
}

func isShell(pid int) bool {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)) // it may have ended
	return slices.Contains([]string{"sh", "bash", "dash", "ash", "busybox", "zsh", "ksh"}, filepath.Base(program))
}

// parentOf returns 0 for a process that has been reaped.
func parentOf(pid int) int {
	status, _ := readProc(pid, "status")
	return int(field(status, "PPid"))
}
