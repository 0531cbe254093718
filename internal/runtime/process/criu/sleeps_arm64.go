package criu

import "golang.org/x/sys/unix"

// sleep is never called, since sleepOf knows only the registers of x86-64.
func (t *tracee) sleep(Sleep) error { return nil }

// Nor are these, since clocks are moved only on x86-64.
func (t *tracee) keepCall()                  {}
func (t *tracee) endWait(uint64, unix.Errno) {}
