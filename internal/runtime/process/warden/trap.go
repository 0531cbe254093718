package warden

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A script is a shell above the server. Once it has a signal, from whomever, it either acts or has put its trap off.
type script struct {
	transfers string    // its count of reads and writes as the termination began, with those of commands that have ended
	nudged    time.Time // when the warden last signalled one of its commands
}

// watchScripts traces the shells above the server, what leads from them to it, and their other commands.
func (t *termination) watchScripts(listeners []int) {
	var shells []int
	for pid := range t.serving {
		if isShell(pid) {
			shells = append(shells, pid)
		}
	}
	complete := true
	for pid := range t.serving {
		if slices.Contains(listeners, t.parents[pid]) {
			continue // a worker, which is left to its server
		}
		if slices.ContainsFunc(shells, func(shell int) bool { return shell == pid || t.parents.isAbove(shell, pid) }) {
			complete = t.watch.add(pid) && complete
			t.unobservable = t.unobservable || slices.Contains(listeners, pid) && !handlesSIGTERM(pid)
		}
	}
	for pid, parent := range t.parents {
		if !t.serving[pid] && slices.Contains(shells, parent) {
			t.watch.add(pid) // only so that it takes no second signal
		}
	}
	for _, pid := range shells {
		if complete {
			t.watch.passive[pid] = true
			t.scripts[pid] = &script{transfers: transfersOf(pid)}
		}
	}
}

// nudgeScripts signals a command of each script that has had its signal for a while, has done nothing since,
// and has no process below it on the way to the server that anybody has signalled.
func (t *termination) nudgeScripts() {
	for pid, s := range t.scripts {
		since, reached := t.watch.reached[pid]
		if !reached || !t.watch.passive[pid] || min(time.Since(since), time.Since(s.nudged)) < t.patience ||
			t.hasPassed(pid) || !t.isUnmoved(pid) || transfersOf(pid) != s.transfers {
			continue
		}
		// What does not serve may be a job that the script means to finish.
		command := t.youngestCommand(pid)
		if command != 0 && (t.serving[command] && !t.unobservable || time.Now().After(t.othersBy)) {
			s.nudged = time.Now()
			t.signal(command)
		}
	}
}

func (t *termination) hasPassed(shell int) bool {
	for pid := range t.serving {
		if _, reached := t.watch.reached[pid]; (reached || t.signalled[pid]) && t.parents.isAbove(shell, pid) {
			return true
		}
	}
	return false
}

// youngestCommand returns a child of the shell that has had no signal from the warden, or 0. A shell starts nothing
// while it waits, so the youngest is in the foreground. The later parts of a pipeline end with their input.
func (t *termination) youngestCommand(shell int) int {
	var commands []int
	for pid, parent := range t.parents {
		if parent == shell && parentOf(pid) == shell && !t.signalled[pid] && (t.serving[pid] || !readsAPipe(pid)) {
			commands = append(commands, pid)
		}
	}
	if len(commands) == 0 {
		return 0
	}
	// Numbers wrap around. Times of starting are too coarse, and in a clone they are those of the restore.
	return slices.MaxFunc(commands, func(a, b int) int { return cmp.Compare(uint32(a-shell), uint32(b-shell)) })
}

func readsAPipe(pid int) bool {
	input, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/0", pid)) // it may have none
	return strings.HasPrefix(input, "pipe:")
}

func transfersOf(pid int) string {
	counts, _ := readProc(pid, "io") // it may have ended
	return fmt.Sprint(field(counts, "syscr"), field(counts, "syscw"))
}

func handlesSIGTERM(pid int) bool {
	status, _ := readProc(pid, "status") // it may have ended
	_, rest, _ := bytes.Cut(status, []byte("\nSigCgt:\t"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	handled, _ := strconv.ParseUint(string(line), 16, 64)
	return handled&(1<<(unix.SIGTERM-1)) != 0
}
