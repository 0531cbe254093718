package process

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/egress"
)

// A transcript keeps the first of what a server sent, from any goroutine.
type transcript struct {
	mu    sync.Mutex
	calls []preflight.Call
	bytes int
	added atomic.Int64 // calls, with those for which there was no room
}

func (t *transcript) add(call preflight.Call) {
	const mostCalls, mostBytes = 4096, 4 << 20
	t.added.Add(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.calls) < mostCalls && t.bytes < mostBytes {
		call.Bytes = slices.Clone(call.Bytes)
		t.calls, t.bytes = append(t.calls, call), t.bytes+len(call.Bytes)
	}
}

// tap has it keep what an instance really sends.
func (t *transcript) tap() egress.Tap {
	return egress.Tap{Copy: func(target string, data []byte) { t.add(preflight.Call{To: target, Bytes: data}) }}
}

func (t *transcript) all() []preflight.Call {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.calls)
}

// noteHolds refuses a server that holds a lock, since what it concluded from getting
// that is in the snapshot. It keeps the other holds for judgeStaleness.
func (w *warmup) noteHolds(parent *instance) error {
	for _, hold := range parent.calls.Holds() {
		if hold.Kind == egress.Lock {
			return fmt.Errorf("the server has asked %s for %s, and has not released it. No clone would have the lock, and each would act on the answer that the parent got: "+
				"all would lead, or none. Take it in the after_clone hook, or once the file $FORKTREE_WARMUP is gone, or run the leader's work in a program of its own", hold.Target, hold.Kind)
		}
		if !slices.Contains(w.holds, hold) {
			w.holds = append(w.holds, hold)
		}
	}
	return nil
}

// hiddenHolds returns the subscriptions that the parent's memory suggests, on connections that could
// not be read. A server that follows messages opens its connection again when that is closed.
func (w *warmup) hiddenHolds() (holds []egress.Hold) {
	for _, target := range slices.Sorted(maps.Keys(w.reopened)) {
		switch host := w.hosts[target]; {
		case !host.Unread:
		case host.Protocol == egress.Postgres && slices.Contains(w.libraries, listening):
			holds = append(holds, egress.Hold{Target: target, Kind: egress.Listen})
		case host.Protocol == egress.Unknown && slices.Contains(w.libraries, subscribing):
			holds = append(holds, egress.Hold{Target: target, Kind: egress.Subscription})
		}
	}
	return holds
}

// A hookTrial is what trial clones showed of the after_clone hook.
type hookTrial struct {
	calls []preflight.Call // of a clone up to its first rest; none if there is no hook
	fails func() bool      // when no host can be reached
}

// asks reports whether the hook asks one of the hosts for more than a connection. None means any.
func (h hookTrial) asks(hosts ...string) bool {
	return slices.ContainsFunc(h.calls, func(c preflight.Call) bool {
		return (len(hosts) == 0 || slices.Contains(hosts, c.To)) && asksForData(c)
	})
}

// asksForData takes a piece of what was really sent. PostgreSQL's request for encryption is one of its own.
func asksForData(c preflight.Call) bool {
	const offerBytes = 8
	effect := egress.EffectOf(c.Bytes)
	return effect != egress.Upkeep && (effect != egress.Hidden || len(c.Bytes) != offerBytes)
}

// judgeStaleness looks for ways in which a new clone would serve the deploy's data. due are
// the calls of a trial clone whose timers were due and in which the parent's connections
// worked. dead gives those of one in which they are dead, as in every real clone.
func (w *warmup) judgeStaleness(due []preflight.Call, dead func() []preflight.Call, hook hookTrial) error {
	var refusals, hosts, warnings []string
	// found takes the hosts whose data is at stake. It only warns where the server may well be right.
	found := func(likely bool, from []string, format string, args ...any) {
		from = slices.DeleteFunc(slices.Clone(from), func(host string) bool { return outbound.Lists(w.fn.StaleHosts, host) })
		if text := fmt.Sprintf(format, args...); likely && len(from) > 0 {
			refusals, hosts = append(refusals, text), append(hosts, from...)
		} else if !likely {
			warnings = append(warnings, text+". If requests rely on that, reload it in the after_clone hook")
		}
	}
	for _, hold := range append(w.hiddenHolds(), w.holds...) {
		rereads := slices.ContainsFunc(due, func(c preflight.Call) bool { return c.To == hold.Target && !c.Later })
		// A server that has loaded nothing only passes messages on, and a new replica would miss them too.
		keeps := hold.Kind == egress.Listen || slices.ContainsFunc(w.sent.all(), asksForData)
		hooked := hook.asks() && (!w.hosts[hold.Target].Unread || hook.fails()) // under TLS a reconnection looks like a reload
		found(keeps && !rereads && !hooked, []string{hold.Target}, "the server has %s at %s, and a clone misses every notification between the snapshot and its start", hold.Kind, hold.Target)
	}
	var startUpHosts []string
	for _, call := range w.startUp {
		startUpHosts = append(startUpHosts, call.To)
	}
	for _, name := range w.libraries {
		if len(w.fn.AllowHosts) > 0 && slices.Contains(skippingSchedulers, name) {
			found(len(startUpHosts) > 0 && !hook.asks(), startUpHosts, "the server has loaded %s, which skips a job that is overdue, so a new clone keeps the deploy's data until the job's next turn. "+
				"Every clone also runs every job, and a deploy may not see their calls", name)
		}
	}
	subjectOf := func(c preflight.Call) string { return c.To + " " + egress.Subject(c.Bytes) }
	seen := map[string]bool{}
	for _, call := range due {
		subject, from := subjectOf(call), []string{call.To}
		if call.Later && !seen[subject] {
			reloads := strings.HasPrefix(egress.Subject(call.Bytes), "GET ") && slices.ContainsFunc(w.startUp, func(c preflight.Call) bool { return subjectOf(c) == subject })
			found(reloads && !hook.asks(call.To), from, "a trial clone called %s only some time after its timers were due, as a loop does that adds jitter or counts short sleeps. "+
				"A new clone does not wait for that call, and meanwhile has the deploy's data", call.To)
		}
		seen[subject] = true
		if call.Inherited && !call.Later && !callsHost(dead(), call.To) {
			reloads := slices.ContainsFunc(w.startUp, func(c preflight.Call) bool { return c.To == call.To && bytes.Contains(c.Bytes, call.Bytes) })
			found(reloads && !hook.asks(call.To), from, "an overdue timer calls %s on a connection from before the checkpoint. That is dead in a clone, and a trial clone did not make the call again "+
				"on a new one. Retry the call when it fails, or give it a connection of its own", call.To)
		}
		if w.mayFailUnseen(call) && !(hook.asks(call.To) && hook.fails()) {
			found(true, from, "an overdue timer calls %s, which the parent used too, under TLS or in a protocol that a node cannot read. "+
				"If that reload fails, a new clone would serve all the same", call.To)
		}
	}
	for _, warning := range slices.Compact(slices.Sorted(slices.Values(warnings))) {
		w.warn(warning)
	}
	if len(refusals) == 0 {
		return nil
	}
	return fmt.Errorf("clones would serve old data: %s.\nName a path under after_clone in the manifest. Have the server reload its data there, after any LISTEN, and answer with 5xx if it cannot. "+
		"Start workers there too. A plain timer, such as setInterval or one sleep for the whole period, needs no hook if its calls can be read.\n%s", strings.Join(slices.Compact(slices.Sorted(slices.Values(refusals))), "; and "),
		preflight.Excuse("If the server keeps no data from there, or a new clone may serve the deploy's, and no timer finishes a job there that the parent had taken", "stale_hosts", w.fn.StaleHosts, slices.Compact(slices.Sorted(slices.Values(hosts)))...))
}

// mayFailUnseen reports whether a timer's call may be a reload whose outcome cannot be read, and the manifest does not excuse it.
func (w *warmup) mayFailUnseen(call preflight.Call) bool {
	return w.hosts[call.To].Unread && !outbound.Lists(w.fn.StaleHosts, call.To)
}

// callsHost reports whether a timer's call is among those that were held back.
func callsHost(calls []preflight.Call, host string) bool {
	return slices.ContainsFunc(calls, func(c preflight.Call) bool { return c.To == host && !c.Idle })
}
