// Package fence gets quota rights back from dead nodes. On the lead planner's node
// it finds out who holds the rights that are out of reach, shows that to package
// fencing, runs the operator's command, and then takes the rights in the ledger.
//
// No clock has a part in the quota's safety. A node's incarnation is read before
// the command runs, so the command's success shows that this incarnation has
// ended, and the ledger hands its rights over only if no other has followed.
package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	lookPeriod      = fencing.LookPeriod
	catalogPatience = 2 * time.Second
)

// Config connects Run to its node.
type Config struct {
	Commands
	Patience time.Duration // see fencing.Fencer

	Name      string
	Catalog   *catalog.Catalog
	Transport *transport.Transport
	// Supplies returns each function's by name, or nil unless the node is the lead.
	Supplies func() map[string]fencing.Supply
	// Reporting counts the nodes whose reports reach this one as the lead.
	Reporting func() int
	Witness   *Witness
	Events    *event.Log
	Log       *slog.Logger
}

// A watcher is one node's part in fencing.
type watcher struct {
	Config
	done    chan outcome
	born    time.Time
	fencer  fencing.Fencer
	sweptAt time.Time
	// reachedBy names, for a suspect, the member whose word has spared it. Later
	// rounds ask that one, so that the whole fleet is not asked again.
	reachedBy map[string]string
}

// An outcome is how a decision to fence a node has ended.
type outcome struct {
	node string
	err  error
}

func (w *watcher) now() time.Duration { return time.Since(w.born) }

// Run returns when ctx ends, or at once if there is no command. While no right is
// missing, it only looks at its site's gateways now and then.
func Run(ctx context.Context, config Config) {
	if config.Commands == (Commands{}) {
		return
	}
	w := &watcher{Config: config, done: make(chan outcome), born: time.Now(), reachedBy: map[string]string{}}
	w.fencer = fencing.Fencer{Patience: config.Patience, CanPowerOff: config.PowerOff != "", CanConfirm: config.Confirm != ""}
	go w.watchNeighbours(ctx)
	ticker := time.NewTicker(lookPeriod)
	defer ticker.Stop()
	var pace fencing.Pace
	for {
		select {
		case <-ticker.C:
		case ended := <-w.done:
			var reached reachedError
			if w.fencer.Done(w.now(), ended.node); errors.As(ended.err, &reached) {
				w.reachedBy[ended.node] = reached.by
			}
			if errors.Is(ended.err, errBack) || reached.by != "" {
				w.fencer.Heard(ended.node)
			}
		case <-ctx.Done():
			return
		}
		switch step := pace.Look(w.now(), w.Supplies(), w.reach); step {
		case fencing.Wait:
		case fencing.Whole:
			w.fencer.Forget()
		case fencing.Sweep, fencing.Probe:
			if step == fencing.Sweep {
				w.sweptAt = time.Time{}
			}
			if err := w.round(ctx); err != nil {
				w.Log.Debug("cannot tell where the missing rights are", "err", err)
				w.fencer.Forget()
				pace.Failed()
			}
		}
	}
}

func (w *watcher) round(ctx context.Context) error {
	candidates, holdings, err := w.candidates(ctx, w.Catalog)
	if err != nil {
		return err
	}
	began := w.now()
	suspects := w.probe(ctx, candidates, holdings)
	supplies := w.Supplies()
	decisions := w.fencer.Review(began, w.now(), w.reach(), supplies, suspects)
	known := w.fencer.Suspects()
	maps.DeleteFunc(w.reachedBy, func(node, _ string) bool { return !slices.Contains(known, node) })
	shared := inquiry{
		canvass: sync.OnceValue(func() map[string]string { return w.canvassFleet(ctx, decisions, known) }),
		wills:   sync.OnceValue(func() map[string][]fencing.Bequest { return w.drawWills(ctx, decisions, supplies, known) }),
	}
	for _, decision := range decisions {
		if decision.Action == fencing.Spare {
			w.tell(event.NotFenced, decision.Suspect, decision.Reason, 0)
		} else {
			go w.carryOut(ctx, decision, shared)
		}
	}
	return nil
}

// An inquiry is what the decisions of one round share. Each part is made when it is first needed.
type inquiry struct {
	canvass func() map[string]string            // see canvassFleet
	wills   func() map[string][]fencing.Bequest // see drawWills
}

// drawWills says where the rights of each node that is to be fenced should go. If the ledger cannot be read they go to the lead.
func (w *watcher) drawWills(ctx context.Context, decisions []fencing.Decision, supplies map[string]fencing.Supply, suspects []string) map[string][]fencing.Bequest {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	holdings, err := w.Catalog.Holdings(ctx)
	if err != nil {
		return nil
	}
	var heirs []fencing.Heir
	for _, m := range w.Catalog.View().Members {
		if !m.Draining && !slices.Contains(suspects, m.Name) {
			heirs = append(heirs, fencing.Heir{Node: m.Name, Room: m.Room, Rights: holdings[m.Name].Rights})
		}
	}
	wills := map[string][]fencing.Bequest{}
	for _, d := range decisions {
		if d.Action != fencing.Spare {
			wills[d.Node] = fencing.Bequeath(d.Rights, supplies, heirs)
		}
	}
	return wills
}

func (w *watcher) reach() fencing.Reach {
	reach := fencing.Reach{Reporting: w.Reporting()}
	for _, m := range w.Catalog.View().Members {
		if !m.Fenced {
			reach.Members++
		}
	}
	return reach
}

// A ledger says which nodes hold rights.
type ledger interface {
	Holdings(ctx context.Context) (map[string]catalog.Holding, error)
	HoldingsOf(ctx context.Context, nodes []string) (map[string]catalog.Holding, error)
}

// candidates are the nodes to probe: the last round's suspects, or every holder if those do not
// account for all the rights that are missing. Only then is the whole ledger read.
func (w *watcher) candidates(ctx context.Context, rights ledger) (nodes []string, _ map[string]catalog.Holding, _ error) {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	holdings, err := rights.HoldingsOf(ctx, w.fencer.Suspects())
	if err != nil {
		return nil, nil, err
	}
	known := slices.DeleteFunc(w.fencer.Suspects(), func(node string) bool { return holdings[node].Rights == nil })
	if w.explain(known, holdings) || time.Since(w.sweptAt) <= fencing.SweepPause {
		return known, holdings, nil
	}
	if holdings, err = rights.Holdings(ctx); err != nil {
		return nil, nil, err
	}
	w.sweptAt = time.Now()
	delete(holdings, w.Name)
	return slices.Collect(maps.Keys(holdings)), holdings, nil
}

// explain reports whether the suspects have all the rights that are missing.
func (w *watcher) explain(suspects []string, holdings map[string]catalog.Holding) bool {
	for function, supply := range w.Supplies() {
		unexplained := supply.Stranded()
		for _, node := range suspects {
			if w.reachedBy[node] == "" { // one that others reach may be reporting its rights through them
				unexplained -= holdings[node].Rights[function]
			}
		}
		if unexplained > 0 {
			return false
		}
	}
	return true
}

func (w *watcher) carryOut(ctx context.Context, d fencing.Decision, round inquiry) {
	began := time.Now()
	err := w.fence(ctx, d, round)
	if err != nil {
		w.tell(event.NotFenced, d.Suspect, err.Error(), time.Since(began))
	} else {
		w.tell(event.Fenced, d.Suspect, "", time.Since(began))
	}
	select {
	case w.done <- outcome{d.Node, err}:
	case <-ctx.Done():
	}
}

var (
	errMovedOn = errors.New("it has restarted, or another node has taken its rights")
	errBack    = errors.New("it answers again")
	errHeldUp  = errors.New("the lead was held up, and may have missed an answer")
)

// A reachedError spares a node that the lead does not reach, and another member does.
type reachedError struct{ by string }

func (e reachedError) Error() string { return "it still answers " + e.by }

// fence carries out a decision.
func (w *watcher) fence(ctx context.Context, d fencing.Decision, round inquiry) error {
	member, listed := w.Catalog.View().Member(d.Node)
	if !listed {
		return errMovedOn
	}
	// A probe that found silence was sent a whole timeout ago, or longer. So
	// fresh ones go out from now until the command starts.
	looking, stopLooking := context.WithCancelCause(ctx)
	defer stopLooking(nil)
	if d.Action == fencing.PowerOff {
		go w.keepProbing(looking, member, func() { stopLooking(errBack) })
		began := time.Now()
		go round.canvass()
		// Counting the pauses keeps this node's own freeze from passing for the wait.
		for range fencing.LastLook / lookPeriod {
			poll.Sleep(looking, lookPeriod)
		}
		if looking.Err() == nil {
			heldUp := time.Since(began) > 2*fencing.LastLook
			if by := round.canvass()[d.Node]; by != "" {
				return reachedError{by}
			}
			if heldUp && looking.Err() == nil {
				return errHeldUp
			}
		}
	}
	go round.wills()
	// This also shows that etcd has a quorum now, and not only before the probes.
	asking, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	incarnation, err := w.Catalog.Incarnation(asking, d.Node)
	// An answer ends the node's silence, whatever etcd has said.
	if stopLooking(nil); context.Cause(looking) == errBack {
		return errBack
	}
	if err != nil {
		return err
	}
	if _, listed = w.Catalog.View().Member(d.Node); !listed || incarnation != d.Incarnation {
		return errMovedOn
	}
	w.Log.Warn("running the fencing command", "on", d.Node, "to", d.Action, "rights", d.Rights)
	if err := w.runWhileSilent(ctx, d.Action, member); err != nil {
		return err
	}
	// The command's word holds for good, so this may wait out any outage of etcd.
	if err = w.Catalog.Reclaim(ctx, d.Node, incarnation, round.wills()[d.Node]...); errors.Is(err, catalog.ErrConflict) {
		return errMovedOn
	}
	return err
}

// runWhileSilent kills a command to power off if the node answers again, since it may not have acted yet.
// Only the peer port counts, where no machine that has taken the address over can answer for the node.
func (w *watcher) runWhileSilent(ctx context.Context, action fencing.Action, member catalog.Member) error {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for action == fencing.PowerOff && poll.Sleep(running, lookPeriod) {
			go func() {
				if probePeer(running, w.Transport, member.Name, member.PeerAddr) == fencing.Answered {
					stop(errBack)
				}
			}()
		}
	}()
	err := w.run(running, action, member)
	switch {
	case err == nil:
		return nil
	case context.Cause(running) == errBack:
		return fmt.Errorf("the command to %s was killed, since %w", action, errBack)
	}
	return fmt.Errorf("the command to %s failed: %w", action, err)
}

func (w *watcher) tell(kind event.Kind, s fencing.Suspect, reason string, took time.Duration) {
	if kind == event.Fenced {
		w.Log.Warn("fenced a node, and took its rights", "of", s.Node, "rights", s.Rights)
	} else {
		w.Log.Warn("a node strands rights that demand needs, and is not fenced", "on", s.Node, "rights", s.Rights, "because", reason)
	}
	for _, function := range slices.Sorted(maps.Keys(s.Rights)) {
		w.Events.Add(event.Event{Kind: kind, Function: function, Node: s.Node, Reason: reason, Took: took})
	}
}
