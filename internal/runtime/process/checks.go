package process

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// Each check in this file is a function of the manifest and of what a deploy saw, and does nothing else.

// parentEvidence is what a parent showed, from its start to its checkpoint.
type parentEvidence struct {
	workload
	called   hostCounts // see callLog
	inUse    hostCounts // the connections that it had open after its samples
	reopened hostCounts // those that it opened again each time that they were ended
	held     hostCounts // those that it had at its checkpoint
	lateCall bool       // one of them carried a call that began after it had come to rest
	rested   bool       // it had nothing to run and no call open

	files   []warden.HeldFile
	written []string // see stateFiles
	strays  []string // the names of processes that have left its tree

	findings error // of the checks that must look at its processes
}

// timerEvidence is what a trial clone did with its timers made due, no request, and no way to a host.
type timerEvidence struct {
	called    hostCounts // before SIGTERM
	calledEnd hostCounts // after that
	rested    bool
	unready   error // why it stayed out of service, if nothing that it could be waiting for was withheld
	findings  error
}

func unlistedHosts(list []string, counts hostCounts) []string {
	return slices.DeleteFunc(counts.hosts(), func(host string) bool { return outbound.Lists(list, host) })
}

// checkConnections refuses those in the snapshot, unless the author has said that the server copes.
func checkConnections(fn manifest.Function, e parentEvidence) error {
	var hosts, seen []string
	for _, host := range unlistedHosts(fn.CheckedConnections, e.reopened) {
		hosts, seen = append(hosts, host), append(seen, fmt.Sprintf("opened %d to %s again", e.reopened[host], host))
	}
	for _, host := range unlistedHosts(slices.Concat(fn.CheckedConnections, hosts), e.held) {
		hosts, seen = append(hosts, host), append(seen, fmt.Sprintf("still held %d to %s", e.held[host], host))
	}
	if len(hosts) == 0 {
		return nil
	}
	return preflight.Finding{
		Problem: fmt.Sprintf("the node ended the server's connections before its checkpoint, as a restarting host would, "+
			"and the server %s.\n"+
			"They are dead in every clone, and so are their locks, LISTENs and settings. "+
			"Close them in the before_checkpoint hook and open them in the after_clone hook.", strings.Join(seen, ", and ")),
		Condition: "If the server replaces a dead connection without failing a request, and keeps nothing on one that a new one would lack",
		Key:       "checked_connections", Values: slices.Concat(fn.CheckedConnections, hosts),
	}
}

// parentWarnings are about what may be wrong, and may not.
func parentWarnings(fn manifest.Function, e parentEvidence) []string {
	warnings := floodWarnings(fn, e.inUse)
	if !e.rested {
		warnings = append(warnings, fmt.Sprintf("the server had not come to rest, with nothing to run and no call open, within %v "+
			"of its last request. Every clone will go on with that work, and may wait %v for it before it serves. "+
			"Start workers only once the file $FORKTREE_WARMUP is gone, or in the after_clone hook", 2*parentRestLimit, restLimit))
	}
	if len(e.written) > 0 {
		warnings = append(warnings, filesWarning(slices.Clone(e.written)))
	}
	if len(e.strays) > 0 {
		warnings = append(warnings, fmt.Sprintf("clones will not have the processes that have left the server's (%s); "+
			"start them in the foreground, and not as daemons", strings.Join(e.strays, ", ")))
	}
	return warnings
}

// floodWarnings looks at the connections that the parent had open after its samples, since each clone will want about as many.
func floodWarnings(fn manifest.Function, open hostCounts) (warnings []string) {
	// PostgreSQL's default max_connections, and the usual ports of it, PgBouncer, MySQL, MongoDB and Redis.
	const few = 100
	databasePorts := []string{"5432", "6432", "3306", "27017", "6379"}
	for _, host := range open.hosts() {
		_, port, _ := net.SplitHostPort(host)
		each, limit := open[host], outbound.LimitOf(fn.ConnectionLimits, host)
		switch all := each * fn.Quota; {
		case limit == 0 && all > few && slices.Contains(databasePorts, port):
			warnings = append(warnings, fmt.Sprintf("the server keeps %d open to %s, so its quota of %d would open %d connections there. "+
				"Bound them with `connection_limits: {%[2]s: N}`", each, host, fn.Quota, all))
		case limit > 0 && all > limit:
			warnings = append(warnings, fmt.Sprintf("the server keeps %d open to %s, so the limit of %d connections suits %d instances, "+
				"and its quota is %d. Further connections will be refused. Have its pool close idle connections soon, "+
				"or put a pooler such as PgBouncer before the database", each, host, limit, limit/each, fn.Quota))
		}
	}
	return warnings
}

func timerWarnings(fn manifest.Function, parent parentEvidence, e timerEvidence) (warnings []string) {
	if e.unready != nil {
		warnings = append(warnings, fmt.Sprintf("with its clock moved a month ahead, a trial clone stayed out of service (%v). "+
			"If the server takes the snapshot's age for lag and sheds load, clones of an old snapshot start late, or not at all; "+
			"reset that measure in the after_clone hook", e.unready))
	}
	if parent.rested && !e.rested {
		warnings = append(warnings, "with its clock moved a month ahead, a trial clone kept working or calling without a pause. "+
			"A schedule that makes up for every missed period does that in each new clone, the more the older the snapshot is. "+
			"In Java, use scheduleWithFixedDelay or Timer.schedule in place of scheduleAtFixedRate")
	}
	for _, host := range unlistedHosts(fn.BackgroundHosts, e.calledEnd) {
		if e.called[host] == 0 {
			warnings = append(warnings, fmt.Sprintf("on SIGTERM, a trial clone that had served nothing called %s. "+
				"If it sends what start-up had buffered, every clone will send that again. "+
				"If it logs out of a session from start-up, the first clone to end logs out all the others; "+
				"log in from the after_clone hook. If it does neither, list the host under background_hosts", host))
		}
	}
	return warnings
}

// adviseOnConnections adds to the failure of a trial clone what may well have caused it.
func adviseOnConnections(err error, e parentEvidence) error {
	if err == nil || len(e.held) == 0 {
		return err
	}
	return fmt.Errorf("%w\nThe server holds connections to %s, which are dead in every clone. A request that uses one unchecked fails. "+
		"Have its pool check each connection before it is used, and make its settings on each new one. "+
		"Or close them in the before_checkpoint hook, or open them anew in the after_clone hook",
		err, strings.Join(e.held.hosts(), " and "))
}
