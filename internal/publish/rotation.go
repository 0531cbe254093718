package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/snapshot"
)

// A failed rotation is tried again after a pause that doubles up to this, or as soon
// as a secret changes again or an upgrade is over.
const maxRotationPause = 15 * time.Minute

// mark records which values of its secrets a server is about to be started with. It
// comes before they are read, so a rotation in between costs only one more snapshot.
func (p *Publisher) mark(fn *manifest.Function) {
	fn.Holds = nil
	for _, name := range fn.SecretsInSnapshot() {
		if fn.Holds == nil {
			fn.Holds = &manifest.HeldSecrets{Node: p.config.Name, SetAt: map[string]time.Time{}}
		}
		fn.Holds.SetAt[name] = p.config.Catalog.View().Secrets[name].Updated
	}
}

// A rotation is a function's need for a new snapshot, as one node sees it.
type rotation struct {
	cause string    // see rotationCause
	began time.Time // when this node first saw that cause
	heard time.Time // when a node that has the first turn last answered
	due   time.Time
	pause time.Duration
}

// rotate publishes a new snapshot of each function whose main revision holds a former
// value of a secret. It keeps no state that a restart would miss. If two nodes do so
// at once, the catalog takes only the first.
func (p *Publisher) rotate(ctx context.Context) {
	for rotations := map[string]*rotation{}; poll.Sleep(ctx, p.timing.tick); {
		earlier := rotations
		rotations = map[string]*rotation{}
		for name := range p.config.Catalog.View().Functions {
			view := p.config.Catalog.View() // the last function's may have taken minutes
			fn := view.Functions[name]
			stale := view.RotatedSince(fn.Spec)
			if len(stale) == 0 || fn.Canary != (catalog.Canary{}) {
				continue
			}
			cause := rotationCause(view, fn)
			r := earlier[name]
			if r == nil || r.cause != cause {
				r = &rotation{cause: cause, began: time.Now(), heard: time.Now(), pause: p.timing.lacking}
			}
			if rotations[name] = r; time.Now().After(r.due) && p.hasTurn(ctx, fn, r) {
				p.republish(ctx, name, stale)
				r.due, r.pause = time.Now().Add(r.pause), min(2*r.pause, maxRotationPause)
			}
		}
	}
}

// rotationCause changes whenever a rotation that has failed is worth trying again at once.
func rotationCause(view *catalog.View, fn catalog.Function) string {
	cause := fmt.Sprint(fn.Snapshot.ID(), view.CheckFormats() == nil)
	for _, secret := range view.RotatedSince(fn.Spec) {
		cause += view.Secrets[secret].Updated.String()
	}
	return cause
}

// hasTurn prefers the node that took the snapshot, since a node with a newer processor
// would make one that fits fewer. The nodes that store it step in, one after the other:
// when those before are silent, or have had a warm-up's time each. One that answers may lack room on its disk, or etcd.
func (p *Publisher) hasTurn(ctx context.Context, fn catalog.Function, r *rotation) bool {
	order := append([]string{fn.Spec.Holds.Node}, fn.Stored...)
	turn := slices.Index(order, p.config.Name)
	if turn <= 0 {
		return turn == 0
	}
	if time.Since(r.began) > time.Duration(turn)*fn.Spec.WarmupTimeout {
		return true
	}
	for _, node := range order[:turn] {
		if _, err := p.probe(ctx, node, snapshot.ID{}); err == nil {
			r.heard = time.Now()
		}
	}
	return time.Since(r.heard) > p.timing.unreachable
}

func (p *Publisher) republish(ctx context.Context, function string, secrets []string) {
	began, why := time.Now(), "for the new value of "+strings.Join(secrets, " and ")
	published, err := p.Refresh(ctx, function, nil, catalog.Rollout{Automatic: true}, func(string, int64, int64) {})
	switch {
	case err == nil:
		p.config.Events.Add(event.Event{Kind: event.Republished, Function: function, Snapshot: published.Snapshot.ID().String(), Reason: why, Took: time.Since(began)})
	case ctx.Err() == nil && !errors.Is(err, catalog.ErrOvertaken):
		p.config.Log.Warn("a function keeps a secret's former value", "function", function, "err", err)
		p.config.Events.Add(event.Event{Kind: event.RepublishFailed, Function: function, Reason: fmt.Sprintf("%s: %v", why, err)})
	}
}
