package criu

import "golang.org/x/sys/unix"

// These are the kernel's own results of a call that it will restart.
const errRestartSys, errRestartNoHand, errRestartBlock unix.Errno = 512, 514, 516

// sleep ends a sleep that is overdue, and starts any other anew for its remainder. It interrupts
// that at once, so that the kernel keeps the deadline, and leaves the thread to restart the call.
// Its own arguments thus stay as they were.
func (t *tracee) sleep(s Sleep) error {
	own := &t.registers
	if own.Rip != s.Resumes {
		return nil // it has a signal to handle, so EINTR is right
	}
	instruction := own.Rip - uint64(len(syscallInstruction))
	var err error
	begin := func(length uint64) error {
		if t.interrupts = true; s.Call == sysNanosleep {
			return t.call(int64(instruction), s.Call, length, s.Remainder, 0)
		}
		return t.call(int64(instruction), s.Call, own.Rdi, own.Rsi, length)
	}
	if s.Left > 0 && s.Remainder != 0 {
		err = begin(s.Remainder)
	} else if s.Left > 0 {
		err = t.lend(s.encodeLeft(), func(_, length int64) error { return begin(uint64(length)) })
	}
	switch err {
	case nil:
		own.Rax = 0
	case errRestartBlock:
		setCall(own, instruction, sysRestart, own.Rdi, own.Rsi, own.Rdx)
	default:
		return err
	}
	return nil
}
