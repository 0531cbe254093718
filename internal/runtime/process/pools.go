package process

import (
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

// restGosPools keeps pgxpool from filling itself in a stopped trial clone, as the agents do for Java's and Ruby's pools.
// Under TLS that would look like a reload. Whatever borrows from the pool still makes its call.
func restGosPools(cell *jail.Cell) {
	const filler = "github.com/jackc/pgx/v5/pgxpool.(*Pool).checkMinConns"
	for _, pid := range cell.PIDs() {
		if place, found := reseed.FindGoFunction(cell.Path(fmt.Sprint("/proc/", pid, "/exe")), filler); found {
			if err := criu.MuteGoFunction(cell, pid, place); err != nil {
				cell.Kill(fmt.Errorf("holding back the pool of process %d: %w", pid, err))
			}
		}
	}
}

// rubyOrNoClient matches Ruby, and the programs beside it that take no locks in a database.
var rubyOrNoClient = regexp.MustCompile(`^(ruby[\d.]*|(ba|da)?sh|busybox|tini|dumb-init|nginx|thrust)$`)

func runsOnlyRuby(server reseed.Server) bool {
	return !slices.ContainsFunc(server.PIDs, func(pid int) bool {
		program, _ := os.Readlink(fmt.Sprintf("%s/%d/exe", server.Proc, pid))
		return !rubyOrNoClient.MatchString(path.Base(program))
	})
}

// A portNote is what Ruby's agent says of a process's connections to a host and port: whether all of them
// will be checked or replaced before they are used, and whether none has been asked for a lock.
var portNote = regexp.MustCompile(`forktree\x00port\x00([\w.-]{0,254}):(\d{1,5})([+-])([+-])`)

// A pythonsNote is what Python's agent says of a host and port that has been called by a client which checks its connections.
var pythonsNote = regexp.MustCompile(`forktree\x00checks\x00([\w.-]{0,254}):(\d{1,5})\x00`)

const mostPortNotes = 1024

// leadsTo reports whether a client that is given a name and a port calls a host that the parent had a connection to.
func (w *warmup) leadsTo(name, port, host string) bool {
	if name = strings.ToLower(strings.TrimSuffix(name, ".")); slices.Contains([]string{"", "localhost", "0.0.0.0"}, name) {
		name = "127.0.0.1"
	}
	called := name + ":" + port
	isIt := func(c heldConnection) bool { return c.route.Target() == host && c.route.Inside.String() == called }
	return strings.EqualFold(called, host) || slices.ContainsFunc(w.severed, isIt) || slices.ContainsFunc(w.connections, isIt)
}

// pythonChecks reports whether there is a pythonsNote on a host.
func (w *warmup) pythonChecks(host string) bool {
	return slices.ContainsFunc(w.libraries, func(name string) bool {
		note := pythonsNote.FindStringSubmatch(name)
		return note != nil && w.leadsTo(note[1], note[2], host)
	})
}

// rubysNotes sums up the notes on a host. All are false if there is none.
func (w *warmup) rubysNotes(host string) (watched, checked, locked bool) {
	checked = true
	for _, name := range w.libraries {
		if note := portNote.FindStringSubmatch(name); note != nil && w.leadsTo(note[1], note[2], host) {
			watched, checked, locked = true, checked && note[3] == "+", locked || note[4] == "-"
		}
	}
	return watched, watched && checked, locked
}

// mayHoldLock reports whether the server has a statement for a session's lock, and may have sent it to a host.
// Active Record has one for its migrations, so Ruby's agent watches what is sent.
func (w *warmup) mayHoldLock(host string) bool {
	watched, _, locked := w.rubysNotes(host)
	return locked || speaksSQL(w.hosts[host]) && slices.Contains(w.libraries, sessionLocks) && !(watched && slices.Contains(w.libraries, onlyRuby))
}

// adviseOnConnections adds to the failure of a trial clone's sample what may well have caused it.
func (w *warmup) adviseOnConnections(err error) error {
	hosts := map[string]bool{}
	for _, c := range w.connections {
		hosts[c.route.Target()] = true
	}
	if err == nil || len(hosts) == 0 {
		return err
	}
	return fmt.Errorf("%w\nThe server holds connections to %s, which are dead in every clone. A request that uses one unchecked fails. "+
		"Have its pool check each connection before it is used, and make its settings on each new one. Or close them in the before_checkpoint hook, or open them anew in the after_clone hook", err, strings.Join(slices.Sorted(maps.Keys(hosts)), " and "))
}
