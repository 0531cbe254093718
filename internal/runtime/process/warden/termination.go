package warden

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A termination passes SIGTERM on after the server's first process has ended, since a shell does not.
//
// A process that has a parent is left to that parent, which may still need it. The others are
// signalled once each: first those that serve or are above one that does, and when all of those
// have ended, the rest, such as a proxy beside the server or the reader of its log.
//
// A shell puts its trap off until its foreground command has ended, so that command is as good as without a parent.
// Where that command is plain to see, it is signalled at once. Otherwise the outcome decides: see nudgeScripts.
type termination struct {
	first              int
	serving, signalled map[int]bool
	ran                map[int]string // where each process waited as the termination began; none is a trap's
	othersBy           time.Time      // when the rest get theirs even so, since a server may never end
	parents            lineage

	watch        watch
	scripts      map[int]*script
	patience     time.Duration // that a script has to act on its signal
	unobservable bool          // the server has no handler for SIGTERM, so it may take one that the watch does not see
}

// A lineage has each process's parent as a termination began.
type lineage map[int]int

func (l lineage) isAbove(ancestor, pid int) bool {
	for range len(l) { // it was not read at one instant
		if pid = l[pid]; pid == ancestor || pid == 0 {
			break
		}
	}
	return pid == ancestor
}

func newTermination(order Order, first int) *termination {
	t := &termination{
		first: first, serving: map[int]bool{}, signalled: map[int]bool{first: true},
		ran: map[int]string{}, othersBy: time.Now().Add(order.HeadStart),
		parents: lineage{}, scripts: map[int]*script{}, patience: order.HeadStart / 10,
	}
	t.watch = watch{lineage: t.parents, reached: map[int]time.Time{}, terminator: map[int]int{}, passive: map[int]bool{}}
	for _, pid := range serversProcesses() {
		t.ran[pid], t.parents[pid] = waitOf(pid), parentOf(pid)
	}
	for _, pid := range order.Serving {
		for ; pid > 1; pid = parentOf(pid) {
			t.serving[pid] = true
		}
	}
	t.watchScripts(order.Serving)
	return t
}

// advance is for whenever a process may have lost its parent.
func (t *termination) advance(firstEnded bool) {
	due := slices.DeleteFunc(serversProcesses(), func(pid int) bool { return !t.isAbandoned(pid, firstEnded) })
	if serving := slices.DeleteFunc(slices.Clone(due), func(pid int) bool { return !t.serving[pid] }); len(serving) > 0 &&
		time.Now().Before(t.othersBy) {
		due = serving
	}
	for _, pid := range due {
		t.signal(pid)
	}
	t.nudgeScripts()
}

func (t *termination) signal(pid int) {
	if !t.signalled[pid] {
		t.signalled[pid] = true
		_ = unix.Kill(pid, unix.SIGTERM) // it may just have ended
	}
}

func (t *termination) isAbandoned(pid int, firstEnded bool) bool {
	parent := parentOf(pid)
	if parent == 1 {
		return firstEnded || pid == t.first || t.hasLostASignalledAncestor(pid)
	}
	if parent != t.parents[pid] && t.hasLostASignalledAncestor(pid) {
		return true // a launcher has adopted it
	}
	_, ran := t.ran[pid]
	return ran && t.signalled[parent] && isShell(parent) && isInForeground(pid, parent) && t.isUnmoved(parent)
}

// hasLostASignalledAncestor is true of what a part of a pipeline leaves behind, while the shell waits for the other parts.
func (t *termination) hasLostASignalledAncestor(pid int) bool {
	for pid = t.parents[pid]; pid > 1; pid = t.parents[pid] {
		if t.signalled[pid] {
			return parentOf(pid) == 0
		}
	}
	return false
}

// isUnmoved reports whether a process that has been signalled waits where it did before. Until it has taken the signal it does not wait.
func (t *termination) isUnmoved(pid int) bool {
	return t.ran[pid] != "" && waitOf(pid) == t.ran[pid] && !awaitsItsTracer(pid)
}

func awaitsItsTracer(pid int) bool {
	status, _ := readProc(pid, "status") // it may have ended
	return bytes.Contains(status, []byte("\nState:\tt"))
}

// waitOf returns the stack pointer and the address of the system call that a process waits in, or "".
func waitOf(pid int) string {
	call, _ := readProc(pid, "syscall") // it may have ended
	if words := strings.Fields(string(call)); len(words) > 2 {
		return strings.Join(words[len(words)-2:], " ")
	}
	return ""
}

// isInForeground goes by what a shell gives a command in the background: /dev/null anew as its input, or a group of its own.
func isInForeground(pid, shell int) bool {
	const compareFiles = 0 // KCMP_FILE
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(pid), uintptr(shell), compareFiles, 0, 0, 0)
	group, _ := unix.Getpgid(pid) // either may have ended
	shells, _ := unix.Getpgid(shell)
	return errno == 0 && order == 0 && group == shells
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
