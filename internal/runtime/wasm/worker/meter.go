package worker

import (
	"bytes"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// A meter says when a clone has gathered too much private memory. It asks the
// kernel, so garbage and copied pages both count, in any guest language.
type meter struct {
	statm    int // opened before the sandbox closes
	buffer   [128]byte
	baseline int64 // bytes that are not the guest's doing
	budget   int64 // 0 until the first birth
	limit    int64 // for this life

	// discarding is held while a former life's memory would still be counted.
	discarding sync.Mutex
}

func newMeter() (*meter, error) {
	fd, err := unix.Open("/proc/self/statm", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return &meter{statm: fd}, os.NewSyscallError("open /proc/self/statm", err)
}

// beforeBirth returns what afterBirth needs. It waits until the life before last
// is freed, or that would hide what the birth takes.
func (m *meter) beforeBirth() int64 {
	m.discarding.Lock()
	defer m.discarding.Unlock()
	return m.privateBytes()
}

// afterBirth gives a life its budget, on top of what it took to catch up.
func (m *meter) afterBirth(before, budget int64) {
	// The worker's own heap grows to this before Go collects it, and no rebirth
	// gives it back.
	const workerHeapBytes = 4 << 20
	if m.budget == 0 {
		m.baseline, m.budget = before+workerHeapBytes, budget
	}
	// Clones that were born together are not to be reborn together.
	m.limit = m.baseline + max(m.privateBytes()-before, 0) + budget - rand.Int64N(budget/4+1)
}

// suspendDuring runs discard in the background, for a life that has just begun.
func (m *meter) suspendDuring(discard func()) {
	m.discarding.Lock()
	go func() {
		defer m.discarding.Unlock()
		discard()
	}()
}

func (m *meter) overBudget() bool {
	if m.budget == 0 || m.privateBytes() <= m.limit {
		return false
	}
	if m.discarding.TryLock() {
		m.discarding.Unlock()
		return m.privateBytes() > m.limit // the discard may have ended just now
	}
	if m.privateBytes() > m.limit+m.budget {
		// Two lives' worth: wait, so that memory stays bounded on a starved machine.
		m.discarding.Lock()
		defer m.discarding.Unlock()
		return m.privateBytes() > m.limit
	}
	return false
}

// hasRoom asks for more than overBudget does, or a life that is nearly full would reclaim after each request.
func (m *meter) hasRoom() bool {
	m.discarding.Lock()
	defer m.discarding.Unlock()
	return m.privateBytes() <= m.limit-m.budget/8
}

// privateBytes is the resident memory that no file backs.
func (m *meter) privateBytes() int64 {
	n, err := unix.Pread(m.statm, m.buffer[:], 0)
	if err != nil {
		return 0 // memory_limit_mb still holds
	}
	var pages [3]int64 // mapped, resident, shared
	rest := m.buffer[:n]
	for i := range pages {
		var field []byte
		field, rest, _ = bytes.Cut(rest, []byte(" "))
		pages[i], _ = strconv.ParseInt(string(field), 10, 64)
	}
	return (pages[1] - pages[2]) * int64(os.Getpagesize())
}
