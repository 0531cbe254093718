package gateway

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// serve is place, for a whole request that no other node has set terms for.
func (f *Function) serve(ctx context.Context, dst, request []byte, origin route.Origin, due time.Time) (dispatch.Answer, *problem) {
	return f.place(ctx, dst, exchange.Request{Head: request}, origin, due, origin == route.Client && f.spec.Load().Idempotent)
}

func bodiesUpTo(bytes int64) *manifest.Function { return &manifest.Function{MaxBodyBytes: bytes} }

// The peer answers pings, so only the call's own timer can end the request. The
// clock is the test's, and does not run while there is work to do.
func TestRequestThatALivePeerNeverAnswersEndsWithinTheBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		peer := mesh.New(mesh.Config{Exchange: whole(func(context.Context, string, []byte) []byte {
			calls.Add(1)
			<-t.Context().Done()
			return nil
		})})
		peers, hangUp := linkTo(peer)
		defer hangUp()

		g, spec := New("entry", peers, func(string) {}, Options{}), manifest.NewCloned("checkout")
		empty := emptyPool(spec.Name)
		defer empty.Close()
		g.Add(spec, empty, 0).SetRoutes(&route.Table{Peers: []route.Peer{{Node: "peer", Weight: 1}}})
		synctest.Wait()

		buyer, conn := net.Pipe()
		defer buyer.Close()
		go func() {
			if x := exchangeOn(conn, g.budget); x.readHeader() == nil {
				g.Handle(x)
			}
		}()
		began := time.Now()
		buyer.SetDeadline(began.Add(time.Minute))
		io.WriteString(buyer, "GET /function/checkout HTTP/1.1\r\nHost: shop\r\n\r\n")
		caller{in: bufio.NewReader(buyer)}.expect(t, http.MethodGet, http.StatusBadGateway, `"code":"node_lost"`)

		// On a real clock the answer takes time too, so to end at the bound is to miss it.
		limits := spec.Deadline + spec.Timeout
		if took := time.Since(began); took < limits || took >= limits+time.Second {
			t.Errorf("the answer came after %v; the function may take %v, and the promise allows a second more", took, limits)
		}
		if calls.Load() != 1 || !peers.Usable("peer") {
			t.Errorf("the peer had %d calls, and usable is %v; want one call, and a peer that stayed alive", calls.Load(), peers.Usable("peer"))
		}
	})
}

// The only right is changing hands, or the free lanes that the peer has heard of are gone, and the planner is slow to hear of it.
func TestRequestOutlastsATableThatListsANodeWithNoInstance(t *testing.T) {
	for name, c := range map[string]struct {
		vacantFor, quotes time.Duration
		want              *problem
	}{
		"until it has one":                {time.Second, pool.Never, nil},
		"past the deadline":               {time.Hour, pool.Never, overloaded},
		"or one that hands requests back": {time.Second, 100 * time.Millisecond, nil},
		"and does so beyond the deadline": {time.Hour, 0, overloaded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const deadline, planEvery = 5 * time.Second, 25 * time.Millisecond
				began := time.Now()
				var calls atomic.Int64
				peer := mesh.New(mesh.Config{Exchange: whole(func(context.Context, string, []byte) []byte {
					if calls.Add(1); time.Since(began) < c.vacantFor {
						return handBack{wait: c.quotes, problem: overloaded}.encode()
					}
					return handBack{}.encode()
				})})
				peers, hangUp := linkTo(peer)
				defer hangUp()

				spec := manifest.NewCloned("checkout")
				empty := emptyPool(spec.Name)
				defer empty.Close()
				f := New("entry", peers, func(string) {}, Options{}).Add(spec, empty, 0)
				planning, stop := context.WithCancel(t.Context())
				defer stop()
				go func() {
					for ; planning.Err() == nil; time.Sleep(planEvery) {
						f.SetRoutes(&route.Table{Peers: []route.Peer{{Node: "peer", Weight: 1}}})
					}
				}()
				synctest.Wait()

				_, got := f.serve(t.Context(), nil, nil, route.Client, began.Add(deadline))
				if took := time.Since(began); got != c.want || took > deadline || calls.Load() > 1+int64(took/planEvery) {
					t.Errorf("the request ended as %+v after %v and %d offers; want %+v, and at most an offer a table", got, took, calls.Load(), c.want)
				}
			})
		})
	}
}

// Proxies send in chunks what they were not told the length of, however short it is.
func TestShortBodiesInChunksDoNotUseUpTheRoomForLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := make(chan struct{})
		peer := mesh.New(mesh.Config{Exchange: whole(func(context.Context, string, []byte) []byte {
			<-answer
			return handBack{answer: dispatch.Answer{Response: abi.AppendResponse(nil, http.StatusOK, nil, nil)}}.encode()
		})})
		peers, hangUp := linkTo(peer)
		defer hangUp()

		g, spec := New("entry", peers, func(string) {}, Options{}), manifest.NewCloned("checkout")
		spec.MaxBodyBytes = 64 << 20
		empty := emptyPool(spec.Name)
		defer empty.Close()
		g.Add(spec, empty, 0).SetRoutes(&route.Table{Peers: []route.Peer{{Node: "peer", Weight: 1}}})
		synctest.Wait()

		buyers := make([]*recording, 8)
		for i := range buyers {
			buyers[i] = &recording{sent: strings.NewReader(
				"POST /function/checkout HTTP/1.1\r\nHost: shop\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n")}
			x := exchangeOn(buyers[i], g.budget)
			x.readHeader()
			go func() {
				defer g.budget.close(x.account)
				g.Handle(x)
			}()
			synctest.Wait()
		}
		close(answer)
		synctest.Wait()
		for _, buyer := range buyers {
			caller{in: bufio.NewReader(&buyer.received)}.expect(t, http.MethodPost, http.StatusOK, "")
		}
		if g.budget.held.Load() != 0 {
			t.Error("the requests have ended, and still hold some of the room")
		}
	})
}

// A node that has never forked expects it to take no time. This fork gets no
// further than its image.
func TestRequestLeavesASlowFirstForkForAPeer(t *testing.T) {
	for name, peerServes := range map[string]bool{"if there is one": true, "and waits if there is none": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const deadline, planEvery = 250 * time.Millisecond, 25 * time.Millisecond
				peers, hangUp := linkTo(mesh.New(mesh.Config{Exchange: whole(func(context.Context, string, []byte) []byte { return handBack{}.encode() })}))
				defer hangUp()

				spec := manifest.NewCloned("checkout")
				slow := dispatch.New(&dispatch.Node{
					Room: dispatch.NewRoom(1), Automatic: true, Changed: func(string) {}, Log: func(event.Event) {},
					Acquire: func(snapshot.ID) (*image.Image, func(), bool) { <-t.Context().Done(); return nil, nil, false },
				}, spec.Name)
				defer slow.Close()
				slow.SetSource(snapshot.ID{}, &dispatch.Source{Function: spec, Whole: true})
				slow.SetRights([]quota.Parcel{{Count: 1}})
				f := New("entry", peers, func(string) {}, Options{}).Add(spec, slow, 0)
				table := &route.Table{}
				if peerServes {
					table.Peers = []route.Peer{{Node: "peer", Weight: 1}}
				}
				planning, stop := context.WithCancel(t.Context())
				defer stop()
				go func() {
					for time.Sleep(planEvery); planning.Err() == nil; time.Sleep(planEvery) {
						f.SetRoutes(table)
					}
				}()

				began := time.Now()
				_, got := f.serve(t.Context(), nil, nil, route.Client, began.Add(deadline))
				if took := time.Since(began); peerServes && got != nil || !peerServes && took < deadline*3/4 {
					t.Errorf("the request ended as %+v after %v", got, took)
				}
			})
		})
	}
}

// linkTo returns an entry node's mesh, whose every dial reaches peer. hangUp closes both.
func linkTo(peer *mesh.Mesh) (peers *mesh.Mesh, hangUp func()) {
	peers = mesh.New(mesh.Config{Dial: func(context.Context, string) (net.Conn, error) {
		here, there := net.Pipe()
		go peer.Accept(there, "entry")
		return here, nil
	}})
	return peers, func() {
		peers.Close()
		peer.Close()
		time.Sleep(time.Second) // for the watchdogs to end
	}
}

// whole makes a mesh.Config.Exchange of a function that knows no bodies.
func whole(serve func(context.Context, string, []byte) []byte) func(context.Context, string, []byte, mesh.Body) ([]byte, mesh.Body) {
	return func(ctx context.Context, from string, payload []byte, _ mesh.Body) ([]byte, mesh.Body) {
		return serve(ctx, from, payload), nil
	}
}
