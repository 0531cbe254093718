package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/renewal"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A need is a revision's reason for a snapshot from a fresh start.
type need struct {
	revision catalog.Revision
	why      string
	// rotation says that the snapshot holds a secret's former value. Otherwise it is too old.
	rotation bool
	// canWait says that it may keep off a peak.
	canWait bool
	// cause changes whenever an attempt that has failed is worth making again at once.
	cause string
}

// needOf finds a revision's need, if it has one.
func needOf(view *catalog.View, function string, number int64, now time.Time) (n need, needed bool) {
	fn := view.Functions[function]
	if n.revision, needed = fn.Numbered(number); !needed || !fn.InUse(number) {
		return need{}, false
	}
	n.cause = fmt.Sprint(n.revision.Snapshot.ID(), view.CheckFormats() == nil)
	stale := view.RotatedSince(n.revision.Spec)
	for _, secret := range stale {
		n.cause += view.Secrets[secret].Updated.String()
	}
	if len(stale) > 0 && fn.Canary == (catalog.Canary{}) {
		n.why, n.rotation = "for the new value of "+strings.Join(stale, " and "), true
	} else if len(stale) > 0 && n.revision.Spec.HoldsReplacedSecret() { // it has no clones until then
		n.why = "for the new value of " + strings.Join(stale, " and ")
	} else {
		n.why, n.canWait = n.revision.Age().Due(now, fn.Windows), n.revision.Age().CanWait(now, fn.Windows)
	}
	return n, n.why != ""
}

type attendedRevision struct {
	function string
	number   int64
}

// Republishing names the functions of which this node may be running a start that no operator has asked for.
func (p *Publisher) Republishing() (functions []string) {
	for r := range p.attended.Range {
		functions = append(functions, r.(attendedRevision).function)
	}
	return functions
}

// republish gives a new snapshot to each revision that needs one. It keeps no state that a
// restart would miss. If two nodes do so at once, the catalog takes only the first.
func (p *Publisher) republish(ctx context.Context) {
	var attendants sync.WaitGroup
	defer attendants.Wait()
	for poll.Sleep(ctx, p.timing.tick) {
		view := p.config.Catalog.View()
		for name, fn := range view.Functions {
			for _, number := range fn.Expirable() {
				if _, needed := needOf(view, name, number, p.config.Now()); !needed {
					continue
				}
				if _, already := p.attended.LoadOrStore(attendedRevision{name, number}, true); !already {
					attendants.Go(func() {
						defer p.attended.Delete(attendedRevision{name, number})
						p.attend(ctx, name, number)
					})
				}
			}
		}
	}
}

// An attempts is what one node remembers of a need.
type attempts struct {
	cause string
	began time.Time // when this node first saw that cause
	heard time.Time // when a node with an earlier turn last answered
	unfit bool      // this node could not run the snapshot then
	trial time.Time // when this node first saw the revision try new secrets, or zero
	due   time.Time
	pause time.Duration
	err   error // of the last
}

// attend returns once the revision has no need left, whichever node has met it.
func (p *Publisher) attend(ctx context.Context, function string, number int64) {
	var tried attempts
	var failed snapshot.ID
	defer func() { p.failures.set(failed, nil) }()
	for ok := true; ok; ok = poll.Sleep(ctx, p.timing.tick) {
		n, needed := needOf(p.config.Catalog.View(), function, number, p.config.Now())
		if !needed {
			return
		}
		if n.cause != tried.cause {
			p.failures.set(failed, nil)
			tried = attempts{cause: n.cause, began: time.Now(), heard: time.Now()}
			select {
			case fit := <-p.Fit(n.revision.Snapshot):
				tried.unfit = fit.Err != nil
			case <-ctx.Done():
				return
			}
		}
		if !n.revision.Spec.TriesNewSecret() {
			tried.trial = time.Time{}
		} else if tried.trial.IsZero() {
			tried.trial = time.Now()
		} else if time.Since(tried.trial) > untriedPatience+n.revision.Spec.Start.Took { // the node with the turn may lack etcd
			p.keepFormerSecrets(ctx, n.revision)
		}
		if tried.err != nil {
			p.keepFormerSecrets(ctx, n.revision)
		}
		if n.canWait && p.config.AtPeak() {
			tried.began, tried.heard = time.Now(), time.Now() // the turns begin afterwards
			continue
		}
		if time.Now().Before(tried.due) || !p.hasTurn(ctx, n.revision, &tried) {
			continue
		}
		failed = n.revision.Snapshot.ID()
		overdue := time.AfterFunc(untriedPatience+n.revision.Spec.Start.Took, func() { p.keepFormerSecrets(ctx, n.revision) })
		tried.err = p.meet(ctx, n)
		overdue.Stop()
		p.failures.set(failed, tried.err)
		tried.pause = renewal.Pause(tried.pause, n.revision.Spec.Clone.MaxAge)
		tried.due = time.Now().Add(tried.pause)
	}
}

// untriedPatience leaves a revision time to start with its former secrets, before the one that it replaces must stop.
const untriedPatience = takeover.Limit / 2

// keepFormerSecrets ends a revision's trial of new values, if it is in one.
func (p *Publisher) keepFormerSecrets(ctx context.Context, r catalog.Revision) {
	if !r.Spec.TriesNewSecret() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, p.timing.catalog)
	defer cancel()
	if err := p.config.Catalog.KeepFormerSecrets(ctx, r.Spec.Name, r.Snapshot.ID()); err != nil {
		p.config.Log.Warn("a revision could not return to its former secrets", "function", r.Spec.Name, "err", err)
	}
}

// hasTurn prefers the node that took the snapshot, since a node with a newer processor
// would make one that fits fewer. The nodes that store it step in, one after the other:
// when those before are silent, or have had a warm-up's time each. One that answers may lack room on its disk, or etcd.
//
// A node that cannot run the snapshot, as after an upgrade of its packages, goes after them all. Its own might fit no other node.
func (p *Publisher) hasTurn(ctx context.Context, r catalog.Revision, tried *attempts) bool {
	taker := r.Spec.Start.Node
	if r.Spec.Holds != nil {
		taker = cmp.Or(taker, r.Spec.Holds.Node)
	}
	order := append([]string{taker}, slices.DeleteFunc(slices.Clone(r.Stored), func(node string) bool { return node == taker })...)
	turn := slices.Index(order, p.config.Name)
	if turn >= 0 && tried.unfit {
		return time.Since(tried.began) > time.Duration(len(order)+turn)*r.Spec.WarmupTimeout
	}
	if turn <= 0 {
		return turn == 0 || p.standsIn(ctx, r, order, tried)
	}
	if time.Since(tried.began) > time.Duration(turn)*r.Spec.WarmupTimeout {
		return true
	}
	for _, node := range order[:turn] {
		if _, err := p.probe(ctx, node, snapshot.ID{}); err == nil {
			tried.heard = time.Now()
		}
	}
	return time.Since(tried.heard) > p.timing.unreachable
}

// standsIn gives a turn to the first node by name that can run the snapshot, if none of those whose turn it is can.
// Every node that has no turn asks, so each does so seldom.
func (p *Publisher) standsIn(ctx context.Context, r catalog.Revision, order []string, tried *attempts) bool {
	self, _ := p.config.Catalog.View().Member(p.config.Name)
	if tried.unfit || !inService(self) || time.Since(tried.heard) <= p.timing.unreachable {
		return false
	}
	tried.heard = time.Now()
	if able, unable := p.askFit(ctx, r.Snapshot, order); len(able) > 0 || len(unable) == 0 {
		return false
	}
	earlier := slices.DeleteFunc(p.othersInService(), func(node string) bool { return node > p.config.Name })
	return len(p.ableToRun(ctx, r.Snapshot, earlier)) == 0
}

// meet makes one attempt. Being overtaken is no failure.
func (p *Publisher) meet(ctx context.Context, n need) error {
	leave, err := p.awaitPlace(ctx, n.revision)
	if err != nil {
		return nil
	}
	defer leave()
	began, function := time.Now(), n.revision.Spec.Name
	var made snapshot.ID
	if n.rotation {
		var published catalog.Function
		published, err = p.Refresh(ctx, function, nil, catalog.Rollout{Automatic: true}, nil)
		made = published.Snapshot.ID()
	} else {
		made, err = p.renew(ctx, n.revision)
	}
	switch {
	case err == nil:
		p.config.Events.Add(event.Event{
			Kind: event.Republished, Function: function, Snapshot: made.String(), Reason: n.why, Took: time.Since(began),
		})
	case ctx.Err() == nil && !errors.Is(err, catalog.ErrOvertaken):
		p.config.Log.Warn("a function got no new snapshot", "function", function, "why", n.why, "err", err)
		p.config.Events.Add(event.Event{Kind: event.RepublishFailed, Function: function, Reason: fmt.Sprintf("%s: %v", n.why, err)})
		return err
	}
	return nil
}

// failures holds at most one error for each revision in use.
type failures struct {
	mu   sync.Mutex
	last map[string]string
}

func (f *failures) set(id snapshot.ID, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		delete(f.last, id.String())
	} else {
		f.last[id.String()] = event.Text(err.Error())
	}
}

// RepublishFailures says, by snapshot, why this node's last attempt to replace it failed.
func (p *Publisher) RepublishFailures() map[string]string {
	p.failures.mu.Lock()
	defer p.failures.mu.Unlock()
	return maps.Clone(p.failures.last)
}
