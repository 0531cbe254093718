package process

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// A call that the checkpoint cuts fails in every clone, whose timer then starts a whole period anew. If that
// was a reload, the clone has the deploy's data until the next. So it serves only once it has made the call again.
// Numbers and a query may be a cursor. They count only if the parent had sent the same before, and a trial clone does too.

// againLimit outlasts the pause between two usual calls; see routine.
const againLimit = 20 * time.Second

// cuts is what a deploy knows of such calls.
type cuts struct {
	startUp, succeeded map[egress.Kind]bool // by the time that the parent was ready, and by its checkpoint
	silent             []heldConnection     // on which it had yet to send anything
	kinds              []egress.Kind
	guessed            []egress.Kind // those among them that a connection which was opening may have been for, and that refuse nothing
	first              []string      // the hosts of its new connections, if it had none at rest
	exactLimit         time.Duration // see awaitCutReloads
	judged             bool
}

// noteCuts takes a parent that has just been checkpointed.
func (w *warmup) noteCuts(parent *instance) {
	connecting, open := parent.calls.Connecting(), parent.calls.Waiting() // an answer that comes after this is seen as unread
	var unreadAt []int
	parent.cell.EachFile(func(_ jail.Descriptor, fd int, _ string) {
		own, _ := unix.Getsockname(fd) // nil if it is no socket
		if unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ); own != nil && unread > 0 {
			unreadAt = append(unreadAt, int(jail.AddressOf(own).Port()))
		}
	})
	w.cuts.succeeded = parent.calls.Succeeded()
	// A server that has only listened to a host has loaded nothing there, and a new replica would miss the same news.
	w.addCuts(slices.DeleteFunc(append(open, parent.calls.LastAnswered(unreadAt)...), func(k egress.Kind) bool {
		return parent.calls.OnlyPolled(k.Target) && !w.cuts.loadedAtStartUp(k.Target)
	}))
	if w.checkpoints >= criu.Tries { // earlier ones are not kept with a new connection
		w.cuts.silent = slices.DeleteFunc(heldConnections(parent.cell, parent.calls.Routes()), func(c heldConnection) bool { return c.sent > 0 })
		known := len(w.cuts.kinds)
		w.addCuts(slices.DeleteFunc(slices.Collect(maps.Keys(w.cuts.succeeded)), func(k egress.Kind) bool {
			return k.Effect != egress.Read || k.Exact != "" || !slices.Contains(connecting, k.Target)
		}))
		w.cuts.guessed = slices.DeleteFunc(slices.Clone(w.cuts.kinds[known:]), func(k egress.Kind) bool {
			return w.cuts.startUp[k] && w.cuts.isFirstToDatabase(k.Target, w.hosts)
		})
	}
}

// isFirstToDatabase reports whether a server that had no connection at rest has just opened one to a database.
// Only a usual call excuses that, so a read of start-up's that no clone makes again refuses it.
func (c *cuts) isFirstToDatabase(target string, hosts map[string]egress.Host) bool {
	protocol := hosts[target].Protocol
	return slices.Contains(c.first, target) && (protocol == egress.Postgres || protocol == egress.Redis)
}

func (c *cuts) loadedAtStartUp(target string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(c.startUp)), func(k egress.Kind) bool { return k.Target == target && k.Effect != egress.Upkeep })
}

// addCuts keeps the calls that may have given the parent data: they had succeeded, and they read, or start-up made them too.
func (w *warmup) addCuts(kinds []egress.Kind) {
	for _, kind := range kinds {
		mayLoad := kind.Effect == egress.Read || kind.Effect == egress.Write && w.cuts.startUp[kind]
		if mayLoad && w.cuts.succeeded[kind] && !outbound.Lists(w.fn.StaleHosts, kind.Target) && !slices.Contains(w.cuts.kinds, kind) {
			w.cuts.kinds = append(w.cuts.kinds, kind)
		}
	}
}

// findCuts has a trial clone show what the parent was about to send on its silent connections.
func (w *warmup) findCuts(ctx context.Context, t *template) {
	if len(w.cuts.silent) > 0 {
		for _, call := range w.callsAhead(ctx, t, outlook{working: w.cuts.silent}) {
			if call.Inherited && !call.Idle {
				w.addCuts(egress.KindsOf(call.To, call.Bytes))
			}
		}
	}
	t.cut = w.cuts.kinds
}

// awaitCutReloads returns once the clone has made each of those calls again, or after againLimit.
// One that is still open is left to catchUp, which tells a long poll from a reload. Exact kinds have
// only exactLimit, unless that is 0: one with the date in it never comes again after the deploy's day.
func (in *instance) awaitCutReloads(ctx context.Context, cut []egress.Kind, exactLimit time.Duration) error {
	if len(cut) == 0 {
		return nil
	}
	began := time.Now()
	for in.notReloaded = slices.Clone(cut); ; {
		waiting, succeeded := in.calls.Waiting(), in.calls.Succeeded()
		left, waited := len(in.notReloaded), time.Since(began)
		in.notReloaded = slices.DeleteFunc(in.notReloaded, func(k egress.Kind) bool {
			return succeeded[k] || slices.Contains(waiting, k) || k.Exact != "" && exactLimit > 0 && waited > exactLimit
		})
		if len(in.notReloaded) < left {
			in.reloadedAfter = waited
		}
		if len(in.notReloaded) == 0 {
			break
		} else if waited > againLimit {
			fmt.Fprintf(in.output, "forktree: this clone goes on although it has not made a call to %s again that its checkpoint had cut\n", in.notReloaded[0].Target)
			break
		} else if in.cell.Err() != nil || !poll.Sleep(ctx, readyPeriod) {
			return cmp.Or(in.cell.Err(), context.Cause(ctx))
		}
	}
	return nil
}

// judgeCutReloads takes the first trial clone that has started. Others wait only for what that one made again.
func (w *warmup) judgeCutReloads(t *template, clone *instance) error {
	const noticed = 2 * time.Second
	if w.cuts.judged {
		return nil
	}
	w.cuts.judged = true
	for _, kind := range clone.notReloaded {
		if kind.Effect == egress.Read && kind.Exact == "" && w.fn.AfterClone == "" && !slices.Contains(w.cuts.guessed, kind) && (w.cuts.startUp[kind] || w.checkpoints >= criu.Tries) {
			return fmt.Errorf("%w. A trial clone did not make that call to %s again within %v, and so had the deploy's data.\n%s", errCalledTooLate, kind.Target, againLimit,
				preflight.Excuse("If the server keeps no data from there", "stale_hosts", w.fn.StaleHosts, kind.Target))
		}
	}
	w.cuts.kinds = slices.DeleteFunc(w.cuts.kinds, func(k egress.Kind) bool { return slices.Contains(clone.notReloaded, k) })
	if len(w.cuts.kinds) > 0 {
		w.cuts.exactLimit = 2*clone.reloadedAfter + noticed
	}
	if t.cut, t.exactLimit = w.cuts.kinds, w.cuts.exactLimit; len(w.cuts.kinds) > 0 && clone.reloadedAfter > noticed {
		w.warn(fmt.Sprintf("the checkpoint cut a call to %s, so each clone waits until it has made the next, which took a trial clone up to %v. "+
			"Deploy again, or list the host under stale_hosts if the server keeps no data from there", w.cuts.kinds[0].Target, clone.reloadedAfter.Round(time.Second)))
	}
	return nil
}
