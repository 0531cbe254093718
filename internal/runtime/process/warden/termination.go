package warden

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A termination passes SIGTERM on after the server's first process has ended, since a shell does not.
//
// A process that has a parent is left to that parent, which may still need it. The others are
// signalled once each: first those that serve or are above one that does, and when all of those
// have ended, the rest, such as a proxy beside the server or the reader of its log.
type termination struct {
	serving, signalled map[int]bool
	othersBy           time.Time // when the rest get theirs even so, since a server may never end
}

func newTermination(order Order) *termination {
	t := &termination{serving: map[int]bool{}, signalled: map[int]bool{}, othersBy: time.Now().Add(order.HeadStart)}
	for _, pid := range order.Serving {
		for ; pid > 1; pid = parentOf(pid) {
			t.serving[pid] = true
		}
	}
	return t
}

// advance is for whenever a process may have lost its parent.
func (t *termination) advance() {
	due := slices.DeleteFunc(serversProcesses(), func(pid int) bool { return parentOf(pid) != 1 })
	if serving := slices.DeleteFunc(slices.Clone(due), func(pid int) bool { return !t.serving[pid] }); len(serving) > 0 &&
		time.Now().Before(t.othersBy) {
		due = serving
	}
	for _, pid := range due {
		if !t.signalled[pid] {
			t.signalled[pid] = true
			_ = unix.Kill(pid, unix.SIGTERM) // it may just have ended
		}
	}
}

// parentOf returns 0 for a process that has been reaped.
func parentOf(pid int) int {
	status, _ := readProc(pid, "status")
	return int(field(status, "PPid"))
}
