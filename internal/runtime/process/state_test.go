package process_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// documented are the differences that docs/cloned-servers.md lists, by their probes' names.
var documented = []string{
	"process.cpu_time", "process.affinity", "process.timer_slack", "process.huge_pages", "process.personality", "process.filters",
	"files.changed", "files.blocks", "sockets.peer",
}

func TestCloneHasItsParentsState(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		warmUnruly(t, `import state; assert state.changes() == "", state.changes()`).checkState(t, "")
	})
}

// checkState has the clone run undo first, for a change that only this subject may have.
func (s *subject) checkState(t *testing.T, undo string) {
	for change := range strings.Lines(ask(t, s.clone(s.whole()), python(undo+"\nanswer = state.changes()"))) {
		if name, _, _ := strings.Cut(change, ":"); !slices.Contains(documented, name) {
			t.Error(change)
		}
	}
}

func TestStateThatClonesWouldLoseIsRefused(t *testing.T) {
	for name, c := range map[string]struct{ before, want string }{
		"semaphore": {`call("semget", 0, 1, 0o600)`, "System V objects (sem)"},
		"queue":     {`call("msgget", 0, 0o600)`, "System V objects (msg)"},
		"segment":   {`call("shmat", call("shmget", 0, PAGE, 0o600), 0, 0)`, "System V objects (shm)"},
		"eventfd":   {`fd = os.eventfd(2, os.EFD_SEMAPHORE)`, "EFD_SEMAPHORE"},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "eventfd" {
				fd := must(unix.Eventfd(0, unix.EFD_CLOEXEC))
				defer unix.Close(fd)
				if !strings.Contains(string(must(os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd)))), "semaphore") {
					t.Skip("before Linux 6.5 nothing shows the flag")
				}
			}
			fn, artifact := processtest.Unruly(t)
			fn.Env["BEFORE"] = c.before
			if _, _, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}

// SQLite refuses to write to a database whose inode number has changed.
func TestDatabaseThatTheParentOpenedCanBeWritten(t *testing.T) {
	s := warmUnruly(t, `import sqlite3, tempfile
tempfile.TemporaryFile().close()
db = sqlite3.connect("/tmp/db", check_same_thread=False, isolation_level=None)
db.execute("create table seats (n)")`)
	expect(t, s.clone(s.whole()), `answer = db.execute("insert into seats values (1)").rowcount`, "1")
}
