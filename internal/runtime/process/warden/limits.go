package warden

import (
	"bytes"
	"errors"
	"fmt"
	"os"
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
	maxFiles  = 4096
	// MaxTasks bounds a server's processes and threads together.
	MaxTasks = 1024
)

// setLimits sets those that the kernel enforces on each process. The server
// inherits them, and CRIU gives them to its clones.
func setLimits(memory int64) error {
	lower := func(resource int, to uint64) error {
		var limit syscall.Rlimit
		err := syscall.Getrlimit(resource, &limit)
		to = min(to, limit.Max)
		return errors.Join(err, syscall.Setrlimit(resource, &syscall.Rlimit{Cur: to, Max: to}))
	}
	// A clone could not get limits above its own node's, so those that vary with
	// the machine are given values that every machine allows.
	const tasksOfAllClones, pendingSignals, lockedBytes = 15000, 4096, 64 << 10
	return errors.Join(
		lower(unix.RLIMIT_DATA, uint64(memory+untouched)), lower(unix.RLIMIT_NOFILE, maxFiles), lower(unix.RLIMIT_CORE, 0),
		lower(unix.RLIMIT_NPROC, tasksOfAllClones), lower(unix.RLIMIT_SIGPENDING, pendingSignals), lower(unix.RLIMIT_MEMLOCK, lockedBytes),
	)
}

// checkLimits looks at the function's processes together, at its /tmp and at its other files in memory.
func checkLimits(memory int64, shmem *shmemMeter) error {
	var tmp, changes unix.Statfs_t
	_ = unix.Statfs(changesMount, &changes) // only a server from an image has any
	entries, err := os.ReadDir("/proc")
	if err := errors.Join(err, unix.Statfs("/tmp", &tmp)); err != nil {
		return err
	}
	used, tasks := int64(tmp.Blocks-tmp.Bfree+changes.Blocks-changes.Bfree)*tmp.Bsize, int64(0)
	var processes []string
	var mappedShmem int64
	for _, entry := range entries {
		if pid, _ := strconv.Atoi(entry.Name()); pid > 1 {
			status, _ := os.ReadFile("/proc/" + entry.Name() + "/status") // it may just have ended
			if field(status, "Uid") != 0 {
				processes = append(processes, "/proc/"+entry.Name())
				used += (field(status, "RssAnon") + field(status, "VmSwap")) << 10
				mappedShmem += field(status, "RssShmem") << 10
				tasks += field(status, "Threads")
			}
		}
	}
	// The two overlap. Only the first has the pages that are shared with the snapshot.
	used += max(mappedShmem, shmem.bytes(processes))
	switch {
	case used > memory:
		return fmt.Errorf("the server used %d MB of memory, and its limit is %d; raise memory_limit_mb in the manifest", used>>20, memory>>20)
	case tasks > MaxTasks:
		return fmt.Errorf("the server ran %d processes and threads, and the limit is %d", tasks, MaxTasks)
	}
	return nil
}

// field returns the first number on a line of /proc/PID/status, or 0.
func field(status []byte, name string) (value int64) {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	if words := bytes.Fields(line); len(words) > 0 {
		value, _ = strconv.ParseInt(string(words[0]), 10, 64)
	}
	return value
}
