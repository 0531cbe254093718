package dispatch

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func TestCallsAreServedAndQuotedAheadOfNewWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(&Node{
			Room: NewRoom(1), Automatic: true, Changed: func(string) {}, Log: func(event.Event) {},
			Acquire: func(snapshot.ID) (*image.Image, func(), bool) { <-t.Context().Done(); return nil, nil, false },
		}, "pricing")
		defer p.Close()
		p.SetSource(snapshot.ID{}, &Source{Function: manifest.NewCloned("pricing"), Whole: true})
		p.SetRights([]quota.Parcel{{Count: 1}})
		from := func(priority, depth int) context.Context {
			return calls.WithTerms(t.Context(), chain.Terms{Priority: priority, Depth: depth}, 0)
		}
		served := make(chan string)
		ask := func(ctx context.Context, name string) {
			go func() {
				in, err := p.acquire(ctx, nil, time.Now().Add(time.Minute))
				if err != nil {
					served <- err.Error()
					return
				}
				served <- name
				p.mu.Lock()
				defer p.mu.Unlock()
				if p.rules.Waiting() > 0 { // it has no process, and so cannot be left to fall idle
					p.release(in)
				}
			}()
			synctest.Wait()
		}
		ask(t.Context(), "running")
		p.admit(instanceOf(p.rules.All()[0]), time.Millisecond, true)
		ask(from(-1, 1), "report")
		ask(t.Context(), "client")
		ask(from(0, 1), "first call")
		ask(from(0, 1), "second call")
		ask(from(0, 2), "deeper call")
		ask(from(1, 1), "urgent call")

		if call, client := p.ProspectFor(from(0, 2), 1).Wait, p.ProspectFor(t.Context(), 1).Wait; call >= client {
			t.Errorf("a call is quoted %v, and a client %v", call, client)
		}
		want := []string{"running", "urgent call", "deeper call", "first call", "second call", "client", "report"}
		var got []string
		for range want {
			got = append(got, <-served)
		}
		if !slices.Equal(got, want) {
			t.Errorf("served %q", got)
		}
	})
}
