package process

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

const (
	hikari  = "HikariCP"
	pgxPool = "a pool of pgx's"
	// Python's agent says whether each of SQLAlchemy's pools in a process pings, and has all its connections back.
	pingingPools, otherPools = "pools that check", "pools that may not"
	onlyRuby                 = "no client but Ruby"
	sessionLocks             = "a session's locks"
	listening, subscribing   = "LISTEN", "SUBSCRIBE"
)

// skippingSchedulers go by the wall clock, and drop a job whose time has passed.
var skippingSchedulers = []string{"APScheduler", "node-cron"}

// libraryTraces are what a runtime keeps in memory once it has loaded a library or used a statement, each with a name for that.
var libraryTraces = [][2]string{
	{"/apscheduler/schedulers/base.py", "APScheduler"}, {"/node-cron/src/", "node-cron"}, {"/node-cron/dist/", "node-cron"},
	{"com/zaxxer/hikari/pool/HikariPool", hikari},
	{"forktree\x00pools\x00+", pingingPools}, {"forktree\x00pools\x00-", otherPools},
	{"_advisory_lock(", sessionLocks}, {"_ADVISORY_LOCK(", sessionLocks}, {"_advisory_lock_shared(", sessionLocks},
	// These are a statement, and what is left in buffers of a command or its reply.
	{"LISTEN ", listening}, {"C\x00\x00\x00\x0bLISTEN\x00", listening}, {"subscribe\r\n$", subscribing}, {"SUBSCRIBE\r\n$", subscribing},
	{" GET_LOCK(", sessionLocks}, {" get_lock(?", sessionLocks}, {" get_lock('", sessionLocks},
}

// loadedLibraries returns those of libraryTraces that are in a snapshot's memory, and each portNote and pythonsNote there.
func loadedLibraries(memory io.ReaderAt) (names []string, err error) {
	const step, overlap = 256 << 10, 512 // bytes
	buffer := make([]byte, step+overlap)
	for offset, n := int64(0), 0; err == nil; offset += step {
		n, err = memory.ReadAt(buffer, offset)
		for _, note := range slices.Concat(portNote.FindAll(buffer[:n], mostPortNotes), pythonsNote.FindAll(buffer[:n], mostPortNotes)) {
			if !slices.Contains(names, string(note)) && len(names) < mostPortNotes {
				names = append(names, string(note))
			}
		}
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

// compiledIn does the same for the server's programs, whose constants are not in its memory.
func compiledIn(server reseed.Server) (names []string) {
	const mostPrograms = 16 // each costs a reading of its file
	if runsOnlyRuby(server) {
		names = append(names, onlyRuby)
	}
	var seen []os.FileInfo
	for _, pid := range slices.Sorted(slices.Values(server.PIDs)) {
		path := fmt.Sprintf("%s/%d/exe", server.Proc, pid)
		info, err := os.Stat(path)
		if err != nil || len(seen) == mostPrograms || slices.ContainsFunc(seen, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			continue
		}
		seen = append(seen, info)
		functions, constants := reseed.ReadProgram(path)
		for _, trace := range libraryTraces {
			if (trace[1] == sessionLocks || trace[1] == listening && len(functions) > 0) && bytes.Contains(constants, []byte(trace[0])) {
				names = append(names, trace[1])
			}
		}
		// Both pgxpool and pgx by way of database/sql ping a connection that has been idle for a second.
		has := func(name string) bool { return preflight.HasFunction(functions, "github.com/jackc/pgx/v5"+name) }
		if (has("/pgxpool.NewWithConfig") || has("/stdlib.(*Conn).ResetSession")) && !has(".Connect") {
			names = append(names, pgxPool)
		}
	}
	return names
}
