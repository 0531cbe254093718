package process

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// A worker is a process that accepts requests. This file finds a server's workers,
// so that a hook can be sent to each.

const (
	// acceptLimit is how long a server that never rests is given to accept a connection.
	acceptLimit = time.Second
	// With SO_REUSEPORT each worker has a listener, and the kernel picks one at random.
	// So many connections for each miss one about once in 10^7 times.
	dialsPerProcess = 16
)

// listeners says which processes of a server hold its listening sockets.
type listeners struct {
	onPort   map[int][]string // by process, the names of those on the manifest's port
	behind   map[int]bool     // the processes that have only others
	inner    []innerListener  // those of these processes
	deferred bool             // one on the port has TCP_DEFER_ACCEPT
}

func (in *instance) listeners() listeners {
	l := listeners{onPort: map[int][]string{}, behind: map[int]bool{}}
	in.cell.EachFile(func(d jail.Descriptor, fd int, name string) {
		if listens, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN); listens <= 0 {
			return
		}
		if own, _ := unix.Getsockname(fd); int(jail.AddressOf(own).Port()) != in.fn.Port {
			l.behind[d.PID], l.inner = true, append(l.inner, innerListener{d, name, own})
			return
		}
		seconds, _ := unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_DEFER_ACCEPT)
		l.onPort[d.PID], l.deferred = append(l.onPort[d.PID], name), l.deferred || seconds > 0
	})
	maps.DeleteFunc(l.behind, func(pid int, _ bool) bool { return l.onPort[pid] != nil })
	l.inner = slices.DeleteFunc(l.inner, func(i innerListener) bool { return !l.behind[i.PID] })
	return l
}

// supervised reports whether any process but the server's first holds the port. Its parent may replace it.
func (l listeners) supervised(cell *jail.Cell) bool {
	const warden = 1
	return slices.ContainsFunc(slices.Collect(maps.Keys(l.onPort)), func(pid int) bool { return cell.Process(pid).Parent != warden })
}

// checkHooksReach refuses a server whose requests are answered by processes that a hook cannot be aimed at.
func (in *instance) checkHooksReach(ctx context.Context) error {
	if in.fn.AfterClone == "" && in.fn.BeforeCheckpoint == "" && (in.fn.Refresh == "" || !in.fn.Cloned()) {
		return nil
	}
	refuse := func(because, cure string) error {
		return fmt.Errorf("a hook would not reach every process that answers requests, because %s. %s, or do without hooks", because, cure)
	}
	in.awaitRest(ctx, parentRestLimit) // a worker may still be starting
	l := in.listeners()
	if len(l.behind) > 1 {
		return refuse(fmt.Sprintf("%d processes listen elsewhere than on port %d, as those behind a proxy do", len(l.behind), in.fn.Port), "Have the workers listen on that port themselves")
	}
	if l.deferred && l.supervised(in.cell) {
		return refuse("TCP_DEFER_ACCEPT hides which of them a request will go to", "Turn that option off")
	}
	if at := in.innerHandOver(ctx, l); at != "" {
		return refuse(fmt.Sprintf("the process that listens on %s, behind the one on port %d, hands each connection to another process or forks one for it", at, in.fn.Port),
			fmt.Sprintf("Have the workers listen on port %d themselves, with no proxy before them (for Node's cluster, set NODE_CLUSTER_SCHED_POLICY to none)", in.fn.Port))
	}
	conn, err := in.cell.Dial(in.fn.Port, time.Now().Add(in.fn.Timeout))
	if err != nil {
		return err
	}
	defer conn.Close()
	if l.deferred {
		_, _ = conn.Write([]byte("G")) // Holder tells if the connection has failed
	}
	in.awaitRest(ctx, acceptLimit)
	if p, _ := in.cell.Holder(conn, in.fn.Port); p.PID != 0 && l.onPort[p.PID] == nil {
		return refuse("the server hands each connection to another process, or forks one for it",
			"Use threads, or workers that accept for themselves (for Node's cluster, set NODE_CLUSTER_SCHED_POLICY to none)")
	}
	return nil
}

// gather returns an unused connection to each worker. It stops those that have one,
// so that the others must accept the next, until the server rests and none does.
func (in *instance) gather(l listeners) map[jail.Process]jail.Conn {
	workers, unreached := map[jail.Process]jail.Conn{}, map[string]bool{}
	found := map[int]bool{}
	for _, name := range slices.Concat(slices.Collect(maps.Values(l.onPort))...) {
		unreached[name] = true
	}
	for range dialsPerProcess * len(l.onPort) {
		conn, err := in.cell.Dial(in.fn.Port, time.Now().Add(acceptLimit))
		if err != nil {
			break
		}
		p := in.holderAtRest(conn)
		if p.PID == 0 || found[p.PID] {
			if conn.Close(); p.PID == 0 && len(unreached) == 0 {
				break
			}
			continue
		}
		workers[p], found[p.PID] = conn, true
		in.cell.Suspend(p, acceptLimit) // or the kernel might wake it alone for the next connection
		defer in.cell.Signal(p, unix.SIGCONT)
		for _, name := range l.onPort[p.PID] {
			delete(unreached, name)
		}
	}
	return workers
}

// holderAtRest returns the zero value if the server comes to rest without accepting.
func (in *instance) holderAtRest(conn jail.Conn) jail.Process {
	for quiet, until := 0, time.Now().Add(acceptLimit); ; time.Sleep(restPeriod / 2) {
		if busy, _ := in.cell.Activity(); busy {
			quiet = 0
		} else {
			quiet++
		}
		if p, err := in.cell.Holder(conn, in.fn.Port); p.PID != 0 || err != nil || quiet > 2*restLooks || time.Now().After(until) {
			return p
		}
	}
}

// missed names the processes that hold the port, were not reached, and supervise none that was.
func (l listeners) missed(cell *jail.Cell, reached []jail.Process) (names []string) {
	accounted := map[int]bool{}
	for _, p := range reached {
		for ; p.PID > 1; p = cell.Process(p.Parent) {
			accounted[p.PID] = true
		}
	}
	for _, pid := range slices.Sorted(maps.Keys(l.onPort)) {
		if p := cell.Process(pid); p.PID != 0 && !accounted[pid] {
			names = append(names, fmt.Sprint(p.Name, " ", pid))
		}
	}
	return names
}
