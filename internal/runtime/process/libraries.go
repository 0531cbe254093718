package process

import (
	"bytes"
	"io"
	"slices"
)

const (
	redisPy, hikari        = "redis-py", "HikariCP"
	sessionLocks           = "a session's locks"
	listening, subscribing = "LISTEN", "SUBSCRIBE"
)

// skippingSchedulers go by the wall clock, and drop a job whose time has passed.
var skippingSchedulers = []string{"APScheduler", "node-cron"}

// libraryTraces are what a runtime keeps in memory once it has loaded a library or used a statement, each with a name for that.
var libraryTraces = [][2]string{
	{"/apscheduler/schedulers/base.py", "APScheduler"}, {"/node-cron/src/", "node-cron"}, {"/node-cron/dist/", "node-cron"},
	{"/redis/connection.py", redisPy}, {"com/zaxxer/hikari/pool/HikariPool", hikari},
	{"_advisory_lock(", sessionLocks}, {"_ADVISORY_LOCK(", sessionLocks}, {"_advisory_lock_shared(", sessionLocks},
	// These are a statement, and what is left in buffers of a command or its reply.
	{"LISTEN ", listening}, {"C\x00\x00\x00\x0bLISTEN\x00", listening}, {"subscribe\r\n$", subscribing}, {"SUBSCRIBE\r\n$", subscribing},
	{" GET_LOCK(", sessionLocks}, {" get_lock(?", sessionLocks}, {" get_lock('", sessionLocks},
}

// loadedLibraries returns those of libraryTraces that are in a snapshot's memory.
func loadedLibraries(memory io.ReaderAt) (names []string, err error) {
	const step, overlap = 256 << 10, 64 // bytes
	buffer := make([]byte, step+overlap)
	for offset, n := int64(0), 0; err == nil; offset += step {
		n, err = memory.ReadAt(buffer, offset)
		for _, trace := range libraryTraces {
			if !slices.Contains(names, trace[1]) && bytes.Contains(buffer[:n], []byte(trace[0])) {
				names = append(names, trace[1])
			}
		}
	}
	if err != io.EOF {
		return nil, err
	}
	return names, nil
}
