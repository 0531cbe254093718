package warden

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A watch traces processes while a server ends, to learn which of them others have signalled. It sees no signal
// that is taken with sigwait or a signalfd. Its methods are for the warden's first thread, which is the tracer.
type watch struct {
	lineage
	reached    map[int]time.Time // when each first took a signal from outside itself and its descendants
	terminator map[int]int       // whose SIGTERM each took first
	passive    map[int]bool      // shells that have yet to send a signal, fork or open a file, and whose calls are followed
}

// The kernel often makes one signal of a launcher's to its group and the script's own. Tracing delays the script, so the watch does it.
const sameMoment = 500 * time.Millisecond

// add stops nothing, and reports whether the process is traced. Threads that start later are not, since each would wait
// for the warden. The kernel gives a signal to the first thread if that can take it.
func (w *watch) add(pid int) (traced bool) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // it may have ended
	for _, thread := range threads {
		tid, _ := strconv.Atoi(thread.Name())
		if ptrace(unix.PTRACE_SEIZE, tid, unix.PTRACE_O_TRACESYSGOOD) == nil && tid == pid {
			traced = true
		}
	}
	return traced
}

// resume lets a thread go on that has stopped for its tracer. It may have been killed meanwhile.
func (w *watch) resume(tid int, status unix.WaitStatus) {
	signal, event := unix.Signal(status>>8&0xff), status>>16
	if signal == atCall && acts(tid) {
		delete(w.passive, tid)
	}
	goOn := unix.PTRACE_CONT
	if w.passive[tid] {
		goOn = unix.PTRACE_SYSCALL
	}
	switch {
	case event == unix.PTRACE_EVENT_STOP && signal != unix.SIGTRAP:
		_ = ptrace(unix.PTRACE_LISTEN, tid, 0) // its process is stopped, until SIGCONT
	case event == 0 && signal != atCall && w.admit(tid, signal):
		_ = ptrace(goOn, tid, uintptr(signal))
	default:
		_ = ptrace(goOn, tid, 0)
	}
}

// atCall stands for the signal of a thread that has stopped at a system call.
const atCall = unix.SIGTRAP | 0x80

// acts reports whether that call is one that a shell does not make while it puts its trap off.
func acts(tid int) bool {
	call, _ := readProc(tid, "syscall") // it may have been killed
	word, _, _ := strings.Cut(string(call), " ")
	number, _ := strconv.Atoi(word)
	const fork, vfork = 57, 58
	return slices.Contains([]int{unix.SYS_KILL, unix.SYS_OPENAT, unix.SYS_CLONE, unix.SYS_CLONE3}, number) ||
		runtime.GOARCH == "amd64" && (number == fork || number == vfork)
}

// admit notes a signal that a thread is about to take. Of the warden's SIGTERM and a launcher's or a script's,
// it admits only the first, since a second ends many servers at once.
func (w *watch) admit(tid int, signal unix.Signal) bool {
	sender := senderOf(tid)
	if sender == 0 || signal == unix.SIGCONT {
		return true
	}
	status, _ := readProc(tid, "status")
	pid := int(field(status, "Tgid"))
	if sender == pid || w.isAbove(pid, sender) {
		return true
	}
	if _, before := w.reached[pid]; !before {
		w.reached[pid] = time.Now()
	}
	if signal != unix.SIGTERM {
		return true
	}
	first, before := w.terminator[pid]
	if !before {
		w.terminator[pid] = sender
	}
	return !before || !w.isAbove(sender, pid) || first != 1 && sender != 1 && time.Since(w.reached[pid]) > sameMoment
}

// senderOf returns the process that sent a thread's signal with kill, or 0.
func senderOf(tid int) int {
	const byKill = 0 // SI_USER
	var info struct {
		_, _, code, _, sender int32
		_                     [108]byte
	}
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(tid), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	if errno != 0 || info.code != byKill {
		return 0
	}
	return int(info.sender)
}

func ptrace(request, tid int, data uintptr) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), 0, data, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
