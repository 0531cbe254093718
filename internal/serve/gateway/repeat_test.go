package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/panics"
)

func (i invocation) crash() { i.finish <- func() error { return runtime.ErrCrashed } }

// release gives the shop's pool another revision, of which its gateways hear nothing.
func (s shop) release(idempotent bool) snapshot.ID {
	spec, id := *s.front.spec.Load(), snapshot.ID{1}
	spec.Idempotent = idempotent
	s.pool.Dismiss("a release")
	s.pool.SetSource(id, &dispatch.Source{Function: spec, Snapshot: id, Whole: true})
	s.pool.SetTarget(1)
	return id
}

// expectNoRerun answers whatever reaches the instance until the client has its error.
func (s shop) expectNoRerun(t *testing.T, c caller) {
	go func() {
		for t.Context().Err() == nil {
			select {
			case again := <-s.invoked:
				again.answer()
			case <-time.After(25 * time.Millisecond):
				if s.peers != nil { // as the planner would, or a peer that was once without an instance is not tried again
					s.front.SetRoutes(&route.Table{Peers: []route.Peer{{Node: "peer", Weight: 1}}})
				}
			}
		}
	}()
	c.expect(t, "GET", http.StatusBadGateway, `"may_have_run":true`)
}

func TestWhatARevisionThatIsNotIdempotentRanIsNotRunAgain(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, s shop) {
		id := s.release(false)
		await(t, "it has taken over", func() bool {
			all := s.pool.Instances()
			return len(all) == 1 && all[0].Ready && all[0].Snapshot == id.String()
		})
		c := call(t, s.Server, getOf("/charge"))
		running := s.next(t, "/charge")
		s.pool.SetSource(snapshot.ID{}, &dispatch.Source{Function: *s.front.spec.Load(), Whole: true}) // a rollback
		running.crash()
		s.expectNoRerun(t, c)
	})
}

func TestARevisionThatIsNotIdempotentTakesNoRerun(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, s shop) {
		c := call(t, s.Server, getOf("/charge"))
		running := s.next(t, "/charge")
		s.release(false)
		running.crash()
		s.expectNoRerun(t, c)
	})
}

// entryTo returns an idempotent function with no instance, whose one peer answers as told.
func entryTo(t *testing.T, answer func(handOver) []byte) *Function {
	peers, hangUp := linkTo(mesh.New(mesh.Config{Exchange: whole(func(_ context.Context, _ string, payload []byte) []byte {
		call, _ := parseHandOver(payload)
		return answer(call)
	})}))
	t.Cleanup(func() { go hangUp() })
	spec := manifest.NewCloned("f")
	spec.Idempotent = true
	f := New("entry", peers, func(string) {}, Options{}).Add(spec, emptyPool(spec.Name), 0)
	f.SetRoutes(&route.Table{Peers: []route.Peer{{Node: "peer", Weight: 1}}})
	await(t, "the peer is connected", func() bool { return peers.Usable("peer") })
	return f
}

// A node from before the bit refuses a repeatable call, as one that it cannot read.
func TestALostRequestIsRunAgainOnlyIfItsNodeHeldItToIdempotentCode(t *testing.T) {
	for name, c := range map[string]struct {
		refusal *handBack
		runs    int64
	}{
		"idempotent":     {nil, 2},
		"not idempotent": {&handBack{problem: notIdempotent, repeatable: true}, 1},
		"an old node":    {&handBack{problem: overloaded, wait: pool.Never}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var runs atomic.Int64
			f := entryTo(t, func(call handOver) []byte {
				if call.repeatable && c.refusal != nil {
					return c.refusal.encode()
				} else if runs.Add(1) == 1 {
					return handBack{problem: nodeLost, repeatable: call.repeatable}.encode()
				}
				return handBack{repeatable: call.repeatable}.encode()
			})
			_, trouble := f.serve(t.Context(), nil, abi.AppendRequest(nil, "GET", "/", "shop", nil, nil), route.Client, time.Now().Add(time.Minute))
			if runs.Load() != c.runs || (trouble == nil) != (c.runs == 2) {
				t.Errorf("it ran %d times, and ended as %+v", runs.Load(), trouble)
			}
		})
	}
}

type panickingPeers struct{ Peers }

func (panickingPeers) Exchange(context.Context, string, time.Duration, mesh.Body, ...[]byte) ([]byte, mesh.Body, error) {
	panic(panics.ErrOnPurpose)
}

func TestAPanicInTheGatewayIsAnsweredAndHoldsNothing(t *testing.T) {
	s := newShop(t, true, Options{})
	s.front.gateway.peers = panickingPeers{s.peers}
	s.Server = serve(t, s.handler)
	c := call(t, s.Server, getOf("/"))
	c.expect(t, "GET", http.StatusInternalServerError, `"may_have_run":true`)
	c.expectEnd(t)
	c.Close()
	await(t, "all is given back", func() bool { return s.budget.held.Load() == 0 })
}

// A bottomlessError is as a runtime's once was, which had no cause to quote.
type bottomlessError struct{ cause error }

func (e bottomlessError) Error() string { return e.cause.Error() }

func TestAnErrorThatCannotBePrintedCostsOneInstance(t *testing.T) {
	s := newShop(t, false, Options{})
	c := call(t, s.Server, getOf("/"))
	s.next(t, "/").finish <- func() error { return bottomlessError{} }
	s.next(t, "/").answer() // the function is idempotent, and has only one right
	c.expect(t, "GET", 200, "/")
}
