package warden

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	watchPeriod = 200 * time.Millisecond
	// untouched is what a process may map beyond its limit: thread stacks and a
	// compiler's code space are mostly never used.
	untouched = 1 << 30
	baseFiles = 4096
	// MaxTasks bounds a server's processes and threads together.
	MaxTasks = 1024
)

// setLimits sets those that the kernel enforces on each process. The server
// inherits them, and CRIU gives them to its clones.
func setLimits(order Order) error {
	lower := func(resource int, to uint64) error {
		var limit syscall.Rlimit
		err := syscall.Getrlimit(resource, &limit)
		to = min(to, limit.Max)
		return errors.Join(err, syscall.Setrlimit(resource, &syscall.Rlimit{Cur: to, Max: to}))
	}
	// A clone could not get limits above its own node's, so those that vary with
	// the machine are given values that every machine allows.
	const tasksOfAllClones, pendingSignals, lockedBytes = 15000, 4096, 64 << 10
	// This one counts each thread's whole stack, so it is only for want of a cgroup.
	data := uint64(unix.RLIM_INFINITY)
	if !order.InCgroup {
		data = uint64(order.MemoryLimit + untouched)
	}
	return errors.Join(
		lower(unix.RLIMIT_DATA, data), lower(unix.RLIMIT_NOFILE, baseFiles+order.MoreFiles), lower(unix.RLIMIT_CORE, 0),
		lower(unix.RLIMIT_NPROC, tasksOfAllClones), lower(unix.RLIMIT_SIGPENDING, pendingSignals), lower(unix.RLIMIT_MEMLOCK, lockedBytes),
	)
}

// boundData is for a clone without a cgroup, whose parent may have had one.
func boundData(memory int64) {
	limit := unix.Rlimit{Cur: uint64(memory + untouched), Max: uint64(memory + untouched)}
	for _, pid := range serversProcesses() {
		_ = unix.Prlimit(pid, unix.RLIMIT_DATA, &limit, nil) // it takes CAP_SYS_RESOURCE, and check holds the clone without
	}
}

func (u Usage) check(memory int64) error {
	switch {
	case u.Bytes() > memory:
		return fmt.Errorf("the server used %d MB of memory, and its limit is %d; raise memory_limit_mb in the manifest", u.Bytes()>>20, memory>>20)
	case u.Tasks > MaxTasks:
		return fmt.Errorf("the server ran %d processes and threads, and the limit is %d", u.Tasks, MaxTasks)
	}
	return nil
}

// field returns the first number on a line of a file such as /proc/PID/status, or 0.
func field(status []byte, name string) (value int64) {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	if words := bytes.Fields(line); len(words) > 0 {
		value, _ = strconv.ParseInt(string(words[0]), 10, 64)
	}
	return value
}
