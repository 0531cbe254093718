package criu

// sleep is never called, since sleepOf knows only the registers of x86-64.
func (t *tracee) sleep(Sleep) error { return nil }
