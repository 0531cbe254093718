package process

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime/process/egress"
)

// longestPause is how long a client may take to open a lost connection again.
const longestPause = 2 * time.Second

// errDiedOfSevering is worth a second warm-up, whose parent has time to close its idle connections itself.
var errDiedOfSevering = errors.New("Handle the loss of an idle connection, as with pool.on('error') in Node.js. Or close connections in the before_checkpoint hook")

// connectionCounts are by host.
type connectionCounts map[string]int

// met reports whether at least as many are open to each host.
func (c connectionCounts) met(open map[string]int) bool {
	for host, count := range c {
		if open[host] < count {
			return false
		}
	}
	return true
}

// lowered returns no more for each host than are open.
func (c connectionCounts) lowered(open map[string]int) connectionCounts {
	least := connectionCounts{}
	for host, count := range c {
		if open[host] > 0 {
			least[host] = min(count, open[host])
		}
	}
	return least
}

// lastingConnections leaves out those of HTTP, whose clients connect when they need to.
func (in *instance) lastingConnections() connectionCounts {
	open, hosts := in.calls.Open(), in.calls.Hosts()
	maps.DeleteFunc(open, func(host string, _ int) bool { return hosts[host].Protocol == egress.HTTP })
	return open
}

// awaitReconnection gives clients that connect again after a pause the time for that. In a parent, their timers would
// otherwise be in the snapshot, or not, by chance, and look like jobs. In a clone, their calls might fail meanwhile.
func (in *instance) awaitReconnection(ctx context.Context, lost connectionCounts) {
	for until := time.Now().Add(longestPause); !lost.met(in.calls.Open()) && in.cell.Err() == nil && time.Until(until) > 0 && poll.Sleep(ctx, restPeriod); {
	}
}

// letClientsReconnect is for a new clone. If a host is down, a client's tries after its pause are no failed reloads,
// since a server may well do without its cache. What fails as the overdue timers run, or after this wait, still counts.
func (in *instance) letClientsReconnect(ctx context.Context, t *template) {
	if len(t.reconnects) == 0 {
		return
	}
	var spared []string
	if in.awaitRest(ctx, longestPause) && in.calls.Failure() == nil {
		spared = t.platform.Spared
	}
	in.awaitReconnection(ctx, t.reconnects)
	in.awaitRest(ctx, longestPause) // for the handshakes
	in.calls.ForgetUnreachable(spared)
}

// sparedHosts returns those that clients reconnect to, and whose messages the server does not follow.
func (w *warmup) sparedHosts() []string {
	hosts := maps.Clone(w.reconnects)
	for _, hold := range append(w.hiddenHolds(), w.holds...) {
		delete(hosts, hold.Target)
	}
	return slices.Sorted(maps.Keys(hosts))
}

// sever ends the parent's connections, which would be dead in a clone: a pool that
// notices now does not hand one to a clone's first overdue timer.
func (w *warmup) sever(ctx context.Context, parent *instance) error {
	for until := time.Now().Add(w.fn.WarmupTimeout / 3); w.fragile && len(parent.calls.Open()) > 0 && time.Until(until) > 0 && poll.Sleep(ctx, settleTime); {
	}
	w.severed, w.reconnects = heldConnections(parent.cell, parent.calls.Routes()), parent.lastingConnections()
	// A timer may happen to make a new connection meanwhile. A pool does so every time.
	for range severTries {
		lost := parent.lastingConnections()
		parent.calls.Sever()
		time.Sleep(settleTime)
		parent.awaitReconnection(ctx, lost)
		w.rested = parent.awaitRest(ctx, parentRestLimit)
		if err := parent.cell.Err(); err != nil && len(w.severed) > 0 {
			return fmt.Errorf("after its connections were closed, as they are in every clone, %w. %w", err, errDiedOfSevering)
		} else if err != nil {
			return fmt.Errorf("while it came to rest: %w", err)
		}
		w.reconnects = w.reconnects.lowered(parent.calls.Open())
		if w.connections = heldConnections(parent.cell, parent.calls.Routes()); len(w.connections) == 0 || !w.rested {
			break
		}
	}
	if !w.rested { // its connections may be those of calls that happened to be open
		w.reconnects = nil
	}
	return nil
}
