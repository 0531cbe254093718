package process

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// A heldConnection is one to an allowed host that the parent had at its checkpoint.
type heldConnection struct {
	jail.Descriptor
	port     int // its own
	route    egress.Route
	socket   string // its name
	sent     uint64 // bytes
	priority int    // see pooledPriority
}

// pooledPriority is the SO_PRIORITY that Python's agent gives a connection which it will
// replace in a clone before its next use. Python's and Ruby's give lockedPriority to one that
// PostgreSQL has said to hold an advisory lock. No type of service stands for either number.
const pooledPriority, lockedPriority = 5, 3

// lockedLinger is the TCP_LINGER2, in seconds, that goes with lockedPriority, which a program may choose too.
const lockedLinger = 47

func bytesSent(fd int) uint64 {
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return info.Bytes_sent
}

func heldConnections(cell *jail.Cell, routes []egress.Route) (held []heldConnection) {
	cell.EachFile(func(d jail.Descriptor, fd int, name string) {
		own, _ := unix.Getsockname(fd) // nil if it is no socket
		peer, _ := unix.Getpeername(fd)
		if i := slices.IndexFunc(routes, func(r egress.Route) bool { return r.Inside == jail.AddressOf(peer) }); i >= 0 {
			priority, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY) // 0 on failure
			if linger, _ := unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_LINGER2); priority == lockedPriority && linger != lockedLinger {
				priority = 0
			}
			held = append(held, heldConnection{d, int(jail.AddressOf(own).Port()), routes[i], name, bytesSent(fd), priority})
		}
	})
	return held
}

// reconnect leads a stopped trial clone's dead connections back to the node, from the
// ports that they had. A timer's call on one would otherwise fail unseen.
func reconnect(cell *jail.Cell, held []heldConnection) {
	cell.EachFile(func(d jail.Descriptor, fd int, _ string) {
		i := slices.IndexFunc(held, func(c heldConnection) bool { return c.Descriptor == d })
		if i < 0 {
			return
		}
		at := func(port int) unix.Sockaddr {
			return jail.SockaddrFor(fd, netip.AddrPortFrom(held[i].route.Inside.Addr(), uint16(port)))
		}
		// Binding fails if another descriptor has led here already.
		if unix.Bind(fd, at(held[i].port)) == nil && jail.Disconnect(fd) == nil &&
			unix.Connect(fd, at(int(held[i].route.Inside.Port()))) == unix.EINPROGRESS {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(time.Second.Milliseconds()))
		}
	})
}

// socketsOf returns the host of each of the parent's connections in a clone, by the socket's name.
func socketsOf(cell *jail.Cell, held []heldConnection) map[string]string {
	hosts := map[string]string{}
	if len(held) > 0 {
		cell.EachFile(func(d jail.Descriptor, _ int, name string) {
			if i := slices.IndexFunc(held, func(c heldConnection) bool { return c.Descriptor == d }); i >= 0 {
				hosts[name] = held[i].route.Target()
			}
		})
	}
	return hosts
}

// judgeConnections refuses the parent's connections, unless a trial clone that has answered the
// sample shows that the server replaces them unharmed. due and dead are as for judgeStaleness.
func (w *warmup) judgeConnections(clone *instance, due []preflight.Call, dead func() []preflight.Call, hook hookTrial) error {
	excuse := func(host string) string {
		return preflight.Excuse("If the server checks each connection before it uses it, and keeps no lock or LISTEN on any", "checked_connections", w.fn.CheckedConnections, host)
	}
	for _, host := range slices.Sorted(maps.Keys(w.open)) {
		if w.hosts[host].Unread && w.mayHoldLock(host) && !outbound.Lists(w.fn.CheckedConnections, host) {
			return fmt.Errorf("the server had a connection to %s open that a deploy cannot read, as under TLS, and it has a statement that takes an advisory lock. "+
				"No clone would have the lock, and each would act on the answer that the parent got.\nOpen that connection in the after_clone hook, "+
				"and close the others in the before_checkpoint hook.\n%s", host, excuse(host))
		}
	}
	for _, c := range w.severed {
		if host := c.route.Target(); c.priority == lockedPriority && !outbound.Lists(w.fn.CheckedConnections, host) {
			return fmt.Errorf("a pooled connection to %s holds an advisory lock. No clone would have the lock, and each would act on the answer that the parent got.\n"+
				"Release it, or take it in the after_clone hook.\n%s", host, excuse(host))
		}
	}
	for _, host := range slices.Compact(slices.Sorted(maps.Values(clone.inherited))) {
		known, used := w.hosts[host]
		timerRetries := func() bool {
			return slices.ContainsFunc(due, func(c preflight.Call) bool { return c.To == host && c.Inherited }) && callsHost(dead(), host)
		}
		switch {
		case outbound.Lists(w.fn.CheckedConnections, host):
		case known.Protocol == egress.HTTP: // web servers close idle connections, so their clients expect that
		case used && w.checksConnections(host, known):
		case w.replacesAll(clone, host):
		case !used || callsHost(hook.calls, host) || timerRetries():
			w.warn(fmt.Sprintf("the server holds connections to %s. They are dead in every clone, and a timer or request that uses one "+
				"unchecked fails. Use a pool that checks them, or close them in the before_checkpoint hook", host))
		default:
			return fmt.Errorf("the server holds connections to %s, and a trial clone did not replace them all. They are dead in every clone, and so are their locks, LISTENs and settings: "+
				"each would fail a buyer.\nUse a pool that checks its connections, and a sample that uses the pool. Or close them in the before_checkpoint hook, "+
				"or open them anew in the after_clone hook.\n%s", host, excuse(host))
		}
	}
	return nil
}

// replacesAll reports whether a trial clone gets rid of the parent's connections to a host, with no failure. A pool
// replaces only those that it needs, so one that has begun gets samples on all lanes at once, for as long as it goes on.
func (w *warmup) replacesAll(clone *instance, host string) bool {
	const fruitlessRounds, samplesPerLane, leastSamples = 3, 4, 16
	kept, replaced := w.stillHeld(clone, host)
	if len(kept) == 0 || len(replaced) == 0 || clone.wasUnready {
		return len(kept) == 0
	}
	clone.slowCalls.Store(true)
	defer clone.slowCalls.Store(false)
	for fruitless := 0; len(kept) > 0 && fruitless < fruitlessRounds; fruitless++ {
		before := len(kept)
		if _, err := w.sendSamples(clone, w.fn.Lanes(), max(samplesPerLane*w.fn.Lanes(), leastSamples), weighingLimit); err != nil {
			return false
		}
		if kept, replaced = w.stillHeld(clone, host); len(kept) < before {
			fruitless = -1
		}
	}
	// Which workers the samples reach is chance. One that has replaced nothing is judged by the others.
	l := clone.listeners()
	isWorker := func(pid int) bool { return l.onPort[pid] != nil || l.behind[pid] }
	return !slices.ContainsFunc(kept, func(pid int) bool {
		return !isWorker(pid) || slices.Contains(replaced, pid) || !slices.ContainsFunc(replaced, isWorker)
	})
}

// stillHeld returns the process of each of the parent's connections to a host that a trial clone has, and has no more.
// A connection is that of the process which closed it once it was dead. Others merely had it from a fork, unless they were seen to speak on it.
func (w *warmup) stillHeld(clone *instance, host string) (kept, replaced []int) {
	found, alive, closed := map[jail.Descriptor]bool{}, map[int]bool{}, map[string]bool{}
	clone.cell.EachFile(func(d jail.Descriptor, _ int, name string) {
		found[d], alive[d.PID] = clone.inherited[name] == host, true
	})
	for _, c := range slices.Concat(w.severed, w.connections) {
		if alive[c.PID] && !found[c.Descriptor] {
			closed[c.socket] = true
		}
	}
	for _, c := range w.connections {
		if c.route.Target() == host && !found[c.Descriptor] {
			replaced = append(replaced, c.PID)
		} else if c.route.Target() == host && (!closed[c.socket] || w.heirs.spoke(c)) && c.priority != pooledPriority {
			kept = append(kept, c.PID)
		}
	}
	return kept, replaced
}

// checksConnections reports whether the server has loaded a client for the host that always does.
func (w *warmup) checksConnections(host string, known egress.Host) bool {
	if watched, checked, _ := w.rubysNotes(host); watched {
		return checked && !slices.Contains(w.libraries, otherPools)
	}
	if known.Protocol == egress.Redis || known.Protocol == egress.Unknown && known.TLS { // PostgreSQL and MySQL are known under TLS too
		return w.pythonChecks(host)
	}
	has := func(library string) bool { return slices.Contains(w.libraries, library) }
	if known.Protocol == egress.Postgres && has(pgxPool) {
		return true
	}
	return speaksSQL(known) && (has(hikari) || has(pingingPools) && !has(otherPools))
}

func speaksSQL(host egress.Host) bool {
	return host.Protocol == egress.Postgres || host.Protocol == egress.MySQL
}

// warnOfFloods looks at the connections that the parent had open after its warm-up,
// since each clone will want about as many.
func (w *warmup) warnOfFloods(open map[string]int, hosts map[string]egress.Host) {
	// PostgreSQL's default max_connections, and the usual ports of it, PgBouncer, MongoDB and Redis.
	const few = 100
	databasePorts := []string{"5432", "6432", "27017", "6379"}
	for _, target := range slices.Sorted(maps.Keys(open)) {
		_, port, _ := net.SplitHostPort(target)
		each, limit := open[target], egress.LimitOf(w.fn.ConnectionLimits, target)
		switch all := each * w.fn.Quota; {
		case limit == 0 && all > few && (slices.Contains(databasePorts, port) || hosts[target].Protocol == egress.MySQL):
			w.warn(fmt.Sprintf("the server keeps %d open to %s, so its quota of %d would open %d connections there. Bound them with `connection_limits: {%[2]s: N}`", each, target, w.fn.Quota, all))
		case limit > 0 && all > limit:
			w.warn(fmt.Sprintf("the server keeps %d open to %s, so the limit of %d connections suits %d instances, and its quota is %d. Further connections will be refused. "+
				"Have its pool close idle connections soon, or put a pooler such as PgBouncer before the database", each, target, limit, limit/each, w.fn.Quota))
		}
	}
}

// calledTooLate reports whether a parent that has just been checkpointed has begun a call since it came to rest, and
// has not had all of the answer. A new connection counts too, but not at the last try: a pool may fill itself at that moment every time.
// Nor does a usual call then, which may leave no pause that is long enough.
func (w *warmup) calledTooLate(parent *instance) bool {
	if w.checkpoints++; !w.rested {
		return w.cutsARareCall(parent)
	}
	atRest := map[string]uint64{}
	for _, c := range w.connections {
		atRest[c.socket] = c.sent
	}
	late := slices.DeleteFunc(heldConnections(parent.cell, parent.calls.Routes()), func(c heldConnection) bool { _, held := atRest[c.socket]; return held })
	usual, _ := w.routine.since(w.settled.Add(-restLimit)) // the next may have got no further than its connection
	if len(late) > 0 && (len(w.connections) == 0 && !usual || w.checkpoints < criu.Tries) {
		return true
	}
	if len(w.connections) == 0 {
		for _, c := range late {
			w.cuts.first = append(w.cuts.first, c.route.Target())
		}
	}
	// An answer that comes after this is seen as unread.
	busy, cut := parent.calls.Busy(), len(parent.calls.Unanswered(time.Now())) > 0
	parent.cell.EachFile(func(_ jail.Descriptor, fd int, name string) {
		sent, held := atRest[name]
		spoke := held && bytesSent(fd) != sent
		if spoke || slices.ContainsFunc(late, func(c heldConnection) bool { return c.socket == name }) {
			unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
			peer, _ := unix.Getpeername(fd) // nil once a dead connection has been reset
			cut = cut || busy || unread > 0 || peer == nil
		}
	})
	w.connections = append(w.connections, late...) // trial clones must cope with these too
	_, rare := w.routine.since(w.settled.Add(-settleTime))
	return cut && (w.checkpoints < criu.Tries || rare || !usual)
}

// cutsARareCall is for a parent that never rests, and so may always have a long poll open.
// The last try refuses the server, so there it takes a call that is still open, and not one of a worker whose calls all differ.
func (w *warmup) cutsARareCall(parent *instance) bool {
	_, rare := w.routine.since(w.settled.Add(-restLimit))
	cut := rare && w.sources.overdue(parent.calls.Unanswered(time.Now())) != ""
	if w.checkpoints >= criu.Tries {
		return cut && w.routine.rareStoodAlone(restLimit)
	}
	cut = cut || len(parent.calls.Connecting()) > 0 // nothing shows what for
	held := heldConnections(parent.cell, parent.calls.Routes())
	parent.cell.EachFile(func(_ jail.Descriptor, fd int, name string) {
		if i := slices.IndexFunc(held, func(c heldConnection) bool { return c.socket == name }); i >= 0 {
			unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
			isNew := !slices.ContainsFunc(w.connections, func(c heldConnection) bool { return c.socket == name })
			cut = cut || rare && unread > 0 || isNew && held[i].sent == 0
		}
	})
	return cut
}
