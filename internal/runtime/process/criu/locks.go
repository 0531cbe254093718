package criu

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"strings"
	"time"
	"unsafe"

	filelock "github.com/checkpoint-restore/go-criu/v8/crit/images/file-lock"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// CRIU gives a process its POSIX locks, then maps its files, and closes the descriptors that
// it used for that. This releases every lock on a mapped file, such as the one by which SQLite
// keeps other processes from resetting its -shm file. Only the process itself can take a lock
// again, so the node has it make those calls, by ptrace, before it first runs.

// A Lock is a POSIX one.
type Lock struct {
	FD    int
	Range unix.Flock_t
}

// locks returns them by process.
func (s *splitter) locks() (map[int][]Lock, error) {
	const posix = 1 // the kernel's FL_POSIX
	image, err := s.decode("filelocks.img", &filelock.FileLockEntry{})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	locks := map[int][]Lock{}
	for _, entry := range image.Entries {
		if l := entry.Message.(*filelock.FileLockEntry); l.GetFlag() == posix {
			pid := int(l.GetPid())
			locks[pid] = append(locks[pid], Lock{int(l.GetFd()), unix.Flock_t{Type: int16(l.GetType()), Start: l.GetStart(), Len: l.GetLen()}})
		}
	}
	return locks, nil
}

func retakeLocks(cell *jail.Cell, locks map[int][]Lock) error {
	for inner, own := range locks {
		pid, err := cell.OuterPID(inner)
		if err == nil {
			err = trace(pid, func(t *tracee) error { return t.lock(own) })
		}
		if err != nil {
			return fmt.Errorf("giving process %d its locks on files: %w", inner, err)
		}
	}
	return nil
}

// A tracee is a thread of a server's, which is stopped.
type tracee struct {
	pid       int
	memory    *os.File
	registers unix.PtraceRegs // its own

	interrupts bool // a call does not wait, but acts as if a signal had come
}

// trace leaves the thread as it was, unless it fails. The process must then be killed.
func trace(pid int, use func(*tracee) error) error {
	awaitStop(pid)
	return seize(pid, use)
}

// seize is trace for a thread that may be running.
func seize(pid int, use func(*tracee) error) (err error) {
	runtime.LockOSThread() // a tracer is a thread
	defer runtime.UnlockOSThread()
	t := &tracee{pid: pid}
	if t.memory, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0); err != nil {
		return err
	}
	defer t.memory.Close()
	if err := t.request(unix.PTRACE_SEIZE, 0, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_EXITKILL); err != nil {
		return err
	}
	_ = unix.PtraceInterrupt(pid) // fails only if it is dead, which the wait reports
	own, all := uint64(0), ^uint64(0)
	signal, err := t.await()
	if err == nil { // no handler may run meanwhile
		err = errors.Join(unix.PtraceGetRegs(pid, &t.registers), t.mask(unix.PTRACE_GETSIGMASK, &own), t.mask(unix.PTRACE_SETSIGMASK, &all))
	}
	if err == nil && signal != 0 { // it had yet to take CRIU's SIGSTOP, or another
		err = unix.Kill(pid, signal)
	}
	if err == nil {
		err = errors.Join(use(t), unix.PtraceSetRegs(pid, &t.registers), t.mask(unix.PTRACE_SETSIGMASK, &own))
	}
	if detachErr := unix.PtraceDetach(pid); detachErr != nil {
		// It has been killed, and its namespace cannot end until its tracer has seen that.
		_, _ = t.await()
		return errors.Join(err, detachErr)
	}
	return err
}

// awaitStop lets a thread first take the signals that were waiting for it. One that a tracer
// sends again has lost its details, and may go to another thread.
func awaitStop(thread int) {
	const patience = 2 * time.Second
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Microsecond) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", thread))
		if err != nil || bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" T")) {
			return
		}
	}
}

func (t *tracee) request(request, address, data uintptr) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(t.pid), address, data, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (t *tracee) mask(request uintptr, signals *uint64) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(t.pid), unsafe.Sizeof(*signals), uintptr(unsafe.Pointer(signals)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// atSyscall is the signal of a stop on the way into or out of a system call.
const atSyscall = unix.SIGTRAP | 0x80

// await returns at the next stop, with the signal that the thread was about to take, if any.
func (t *tracee) await() (unix.Signal, error) {
	var status unix.WaitStatus
	err := error(unix.EINTR)
	for err == unix.EINTR {
		_, err = unix.Wait4(t.pid, &status, unix.WALL, nil)
	}
	if err == nil && !status.Stopped() {
		err = errors.New("it has ended")
	}
	if err != nil || status>>16 == unix.PTRACE_EVENT_STOP {
		return 0, err
	}
	return status.StopSignal(), nil
}

func (t *tracee) lock(locks []Lock) error {
	for _, l := range locks {
		err := t.lend(unsafe.Slice((*byte)(unsafe.Pointer(&l.Range)), unsafe.Sizeof(l.Range)), func(instruction, address int64) error {
			return t.call(instruction, unix.SYS_FCNTL, uint64(l.FD), unix.F_SETLK, uint64(address))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// lend puts an argument in the thread's memory for the time of a call.
func (t *tracee) lend(argument []byte, call func(instruction, address int64) error) error {
	instruction, scratch, err := t.places()
	if err != nil {
		return err
	}
	kept := make([]byte, len(argument))
	if _, err := t.memory.ReadAt(kept, scratch); err != nil {
		return err
	}
	if _, err := t.memory.WriteAt(argument, scratch); err != nil {
		return err
	}
	result := call(instruction, scratch)
	_, err = t.memory.WriteAt(kept, scratch)
	return cmp.Or(err, result)
}

// places returns the addresses of an instruction that makes a system call, and of a page that is never lazy.
func (t *tracee) places() (instruction, scratch int64, err error) {
	const argumentsStart = 45 // among the fields after the name
	stat, statErr := os.ReadFile(fmt.Sprintf("/proc/%d/stat", t.pid))
	start, end, vdsoErr := vdsoOf(t.pid)
	if err := errors.Join(statErr, vdsoErr); err != nil {
		return 0, 0, err
	}
	fmt.Sscan(strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))[argumentsStart], &scratch)
	code := make([]byte, end-start)
	_, err = t.memory.ReadAt(code, start)
	if at := bytes.Index(code, []byte(syscallInstruction)); at >= 0 {
		return start + int64(at), scratch &^ int64(os.Getpagesize()-1), nil
	}
	return 0, 0, errors.Join(err, errors.New("its vDSO has no system call"))
}

func (t *tracee) call(instruction int64, number, a, b, c uint64) error {
	registers := t.registers
	setCall(&registers, uint64(instruction), number, a, b, c)
	err := unix.PtraceSetRegs(t.pid, &registers)
	var signal unix.Signal // only SIGSTOP gets through the mask, and is passed on
	for stops := 0; err == nil && stops < 2; {
		if err = unix.PtraceSyscall(t.pid, int(signal)); err == nil {
			signal, err = t.await()
		}
		if signal == atSyscall {
			if stops, signal = stops+1, 0; stops == 1 && t.interrupts {
				err = unix.PtraceInterrupt(t.pid)
			}
		}
	}
	if err == nil {
		err = unix.PtraceGetRegs(t.pid, &registers)
	}
	if result := callResult(&registers); err == nil && result < 0 {
		err = unix.Errno(-result)
	}
	return err
}

// vdsoOf returns the addresses of a process's vDSO.
func vdsoOf(pid int) (start, end int64, err error) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(maps)) {
		if strings.HasSuffix(line, " [vdso]\n") && !strings.Contains(line, "/") {
			_, err = fmt.Sscanf(line, "%x-%x", &start, &end)
			return start, end, err
		}
	}
	return 0, 0, errors.Join(err, errors.New("it has no vDSO"))
}
