package dispatch

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

// A pooler is a runtime of one server. Each request uses a connection for its query, and then waits for something else.
type pooler struct {
	*freezer
	query, rest time.Duration
	permitAt    time.Time // of its first connection

	counts             sync.Mutex
	inUse, connections int
}

type poolingServer struct {
	runtime.Instance
	*pooler
}

func (p *pooler) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	in, err := p.freezer.Clone(ctx, spec)
	return poolingServer{in, p}, err
}

func (p *pooler) use(change int) {
	p.counts.Lock()
	defer p.counts.Unlock()
	p.inUse += change
	p.connections = max(p.connections, p.inUse)
}

func (s poolingServer) FailsReady(time.Time) bool { return false }

func (s poolingServer) AwaitsPermit() time.Duration {
	s.counts.Lock()
	defer s.counts.Unlock()
	if s.inUse == 0 || time.Until(s.permitAt) <= 0 {
		return 0
	}
	return time.Millisecond
}

func (s poolingServer) Invoke(_ context.Context, _, request []byte) ([]byte, error) {
	if len(request) > 0 { // the sample
		return nil, nil
	}
	s.use(1)
	time.Sleep(time.Until(s.permitAt))
	time.Sleep(s.query)
	s.use(-1)
	time.Sleep(s.rest)
	return nil, nil
}

// newPooler has one instance of eight lanes. A limit of 0 is none.
func newPooler(t *testing.T, img *image.Image, limit int, query, rest time.Duration) (*pooler, *Pool) {
	server := &pooler{freezer: newFreezer(t, img, 1), query: query, rest: rest}
	server.node.Runtime, server.node.Spares = server, false
	source := serverSource("shop", 1)
	source.Function.Concurrency, source.Function.Deadline = 8, time.Second
	if limit > 0 {
		source.Function.ConnectionLimits = map[string]int{"db:5432": limit, "cache:6379": 1000}
	}
	p := server.serving(source, 1)
	t.Cleanup(p.Shutdown)
	return server, p
}

// rush has so many buyers come at once, who each send so many requests in a row. It returns how long they took.
func rush(t *testing.T, p *Pool, buyers, each int) time.Duration {
	began := time.Now()
	var all sync.WaitGroup
	for range buyers {
		all.Go(func() {
			for range each {
				if _, err := p.Exchange(t.Context(), 0, nil, exchange.Request{}, time.Now().Add(time.Second), false); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	return time.Since(began)
}

func TestARushSharesFewConnectionsWherePermitsAreScarce(t *testing.T) {
	const query, rest = 15 * time.Millisecond, 200 * time.Millisecond
	img := smallImage(t)
	for _, c := range []struct {
		limit, connections int
		delay              time.Duration
	}{{0, 8, 0}, {16, 8, 0}, {15, 1, time.Second / 4}} {
		synctest.Test(t, func(t *testing.T) {
			server, p := newPooler(t, img, c.limit, query, rest)
			took := rush(t, p, 8, 50)
			if server.connections != c.connections || took > 50*(query+rest)+c.delay {
				t.Errorf("under a limit of %d, the pool grew to %d connections, and the rush took %v", c.limit, server.connections, took)
			}
		})
	}
}

func TestRequestsWaitForAFirstConnectionButNotForLong(t *testing.T) {
	img := smallImage(t)
	for _, c := range []struct {
		permit      time.Duration
		least, most int
	}{{150 * time.Millisecond, 1, 2}, {2 * time.Second, 8, 8}} {
		synctest.Test(t, func(t *testing.T) {
			server, p := newPooler(t, img, 1, 15*time.Millisecond, 200*time.Millisecond)
			server.permitAt = time.Now().Add(c.permit)
			var buyers sync.WaitGroup
			buyers.Go(func() { rush(t, p, 8, 1) })
			time.Sleep(time.Second / 2)
			server.counts.Lock()
			if server.connections < c.least || server.connections > c.most {
				t.Errorf("with a permit after %v, the pool asked for %d connections", c.permit, server.connections)
			}
			server.counts.Unlock()
			buyers.Wait()
		})
	}
}

func TestSpacingFollowsRequestsThatBecomeQuick(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		server, p := newPooler(t, img, 1, time.Millisecond, 5*time.Second)
		if took := rush(t, p, 8, 1); took > server.query+server.rest+time.Second/4 {
			t.Errorf("slow requests took %v", took)
		}
		server.rest = 19 * time.Millisecond
		if took := rush(t, p, 8, 100); took > 100*(server.query+server.rest)+time.Second/4 {
			t.Errorf("quick requests after them took %v", took)
		}
	})
}

func TestABuyerWhoLeavesBeforeItsTurnFreesItsLane(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		_, p := newPooler(t, img, 1, time.Millisecond, time.Second)
		var first sync.WaitGroup
		first.Go(func() { rush(t, p, 1, 1) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := p.Exchange(ctx, 0, nil, exchange.Request{}, time.Now().Add(time.Second), false); !errors.Is(err, ErrHungUp) {
			t.Errorf("the buyer got %v", err)
		}
		first.Wait()
		if counts := p.rules.Counts(); counts != atRest || p.rules.All()[0].Busy != 0 {
			t.Errorf("the pool counts %+v, and %d busy lanes", counts, p.rules.All()[0].Busy)
		}
	})
}
