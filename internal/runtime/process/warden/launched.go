package warden

import (
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A launcher, such as npm or an init, passes SIGTERM on to a script's shell, and some to its foreground command as well.
// Nothing shows which it did, and a second SIGTERM ends many a server. So that command is paused until the shell has had
// its signal. If it then has two, the kernel has made them one.

const (
	// launcherPatience is the longest that a command is paused for a launcher that passes nothing on.
	launcherPatience = 2 * time.Second
	// pausePatience is the longest wait for a shell to notice that its command has been paused.
	pausePatience = 500 * time.Millisecond
)

// isLaunchedUnderATrap reports whether a process is the foreground command of a shell that catches SIGTERM, and whose parent is a launcher.
func isLaunchedUnderATrap(pid int) bool {
	shell := parentOf(pid)
	launcher := parentOf(shell)
	return launcher > 1 && !isShell(launcher) && isShell(shell) && catches(shell, unix.SIGTERM) && isInForeground(pid, shell)
}

// pause stops a shell's command. It returns how often the shell has gone to sleep, the time after noticing this included.
func pause(pid int) int64 {
	shell := parentOf(pid)
	before := sleeps(shell)
	_ = unix.Kill(pid, unix.SIGSTOP) // it may just have ended
	for by := time.Now().Add(pausePatience); (sleeps(shell) == before || waitOf(shell) == "") && time.Now().Before(by); {
		time.Sleep(time.Millisecond)
	}
	return sleeps(shell)
}

func sleeps(pid int) int64 {
	status, _ := readProc(pid, "status") // it may have ended
	return field(status, "voluntary_ctxt_switches")
}

func catches(pid int, signal unix.Signal) bool {
	status, _ := readProc(pid, "status") // it may have ended
	_, rest, _ := strings.Cut(string(status), "\nSigCgt:\t")
	mask, _, _ := strings.Cut(rest, "\n")
	caught, _ := strconv.ParseUint(mask, 16, 64)
	return caught&(1<<(signal-1)) != 0
}
