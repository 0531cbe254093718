package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/route"
)

// A perfectFleet is one site of real gateways and pools on the test's clock. A hop
// takes hopTime, and a request holds its instance for as long as its path says.
type perfectFleet struct {
	gateways  map[string]*Gateway
	functions []*Function
}

const hopTime, perfectDeadline = 10 * time.Millisecond, 250 * time.Millisecond

func (perfectFleet) Usable(string) bool       { return true }
func (perfectFleet) Connect(string)           {}
func (perfectFleet) Backlog(string) int       { return 0 }
func (perfectFleet) Lag(string) time.Duration { return 0 }
func (perfectFleet) Owes(string, uint64) bool { return false }

func (p perfectFleet) Exchange(ctx context.Context, node string, _ time.Duration, _ mesh.Body, parts ...[]byte) ([]byte, mesh.Body, error) {
	time.Sleep(hopTime / 2)
	defer time.Sleep(hopTime / 2)
	reply, rest := p.gateways[node].ExchangePeer(ctx, "", slices.Concat(parts...), nil)
	return reply, rest, nil
}

func newPerfectFleet(t *testing.T, img *image.Image, instances ...int) perfectFleet {
	p, spec, table := perfectFleet{gateways: map[string]*Gateway{}}, manifest.NewCloned("f"), &route.Table{}
	spec.Deadline = perfectDeadline
	invoked := make(chan invocation)
	t.Cleanup(func() { close(invoked) })
	go func() {
		for i := range invoked {
			cost, _ := time.ParseDuration(i.request.URI[1:])
			time.AfterFunc(cost, i.answer)
		}
	}()
	for rank, count := range instances {
		name := fmt.Sprint("n", rank)
		p.gateways[name] = New(name, p, func(string) {}, Options{})
		p.functions = append(p.functions, p.gateways[name].Add(spec, puppetPool(t, spec, img, count, invoked), rank))
		if count > 0 {
			table.Peers = append(table.Peers, route.Peer{Node: name, Weight: float64(count)})
		}
	}
	for _, f := range p.functions {
		f.SetRoutes(table)
	}
	return p
}

// ask reports whether the request was answered in time, and whether at all.
func (p perfectFleet) ask(node int, from string, cost time.Duration) (timely, answered bool) {
	request, due := abi.AppendRequest(nil, "GET", fmt.Sprint("/", cost), "shop", http.Header{abi.ClientAddrHeader: {from}}, nil), time.Now().Add(perfectDeadline)
	_, trouble := p.functions[node].serve(context.Background(), nil, request, route.Client, due)
	return trouble == nil && !time.Now().After(due), trouble == nil
}

// The bots enter at the first two nodes and the buyers at the last two. The first and
// the last have no instance, so much of the contest is between forwarded requests.
// Buyers are counted once the nodes can have learnt what the bots' requests cost, which takes
// running some. The benchmark in test/bots counts that onset too.
func TestBotsCostBuyersUnderOnePerCentOnAPerfectFleet(t *testing.T) {
	const ms = time.Millisecond
	img := smallImage(t)
	for _, bots := range []struct {
		connections int
		cost        time.Duration
	}{{1000, 3 * ms}, {1000, 20 * ms}, {30, 40 * ms}, {30, 60 * ms}, {30, 200 * ms}, {30, time.Second}} {
		for seed, addresses := range []int{1, 20, 500, 5000, 50_000} {
			t.Run(fmt.Sprintf("%dx%v/seed=%d", bots.connections, bots.cost, seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					const calm, end, service, buyersGap = time.Second, 11 * time.Second, 3 * ms, 5 * ms
					random := rand.New(rand.NewPCG(uint64(seed), 1))
					instances := []int{0, 2 + random.IntN(4), 2 + random.IntN(4), 0}
					fleet, began := newPerfectFleet(t, img, instances...), time.Now()

					var clients sync.WaitGroup
					served := make([]atomic.Int64, 2+random.IntN(3))
					for i := range bots.connections {
						clients.Go(func() {
							for time.Sleep(calm); time.Since(began) < end; time.Sleep(ms) {
								// Each bot has a whole /64.
								if _, answered := fleet.ask(i/len(served)%2, fmt.Sprintf("[2001:db8:%d::%d]:1", i%len(served), i), bots.cost); answered {
									served[i%len(served)].Add(1)
								}
							}
						})
					}
					var offered, lost, lostAtOnset atomic.Int64
					for ; time.Since(began) < end; time.Sleep(time.Duration(random.ExpFloat64() * float64(buyersGap))) {
						buyer, node, counted := random.IntN(addresses), 2+random.IntN(2), time.Since(began) > calm+3*perfectDeadline+2*bots.cost
						clients.Go(func() {
							if timely, _ := fleet.ask(node, fmt.Sprintf("10.0.%d.%d:1", buyer/256, buyer%256), service); counted {
								if offered.Add(1); !timely {
									lost.Add(1)
								}
							} else if !timely {
								lostAtOnset.Add(1)
							}
						})
					}
					clients.Wait()

					least, total := served[0].Load(), int64(0)
					for i := range served {
						least, total = min(least, served[i].Load()), total+served[i].Load()
					}
					left := float64(instances[1]+instances[2]) - float64(service)/float64(buyersGap)
					used, even := float64(total)*bots.cost.Seconds()/(end-calm).Seconds()/left, float64(least)*float64(len(served))/float64(total)
					t.Logf("on %v, buyers lost %d of %d, after %d at the onset; %d bots used %.2f of the rest, the least served %.2f of an equal share", instances, lost.Load(), offered.Load(), lostAtOnset.Load(), len(served), used, even)
					if 100*lost.Load() >= offered.Load() || used < 0.4 || even < 0.4 {
						t.Error("buyers should lose under 1%, and the bots should still share much of the rest")
					}
				})
			})
		}
	}
}

func TestTheRateLimitHoldsForEachClientAlone(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		f := newPerfectFleet(t, img, 1).functions[0]
		spec := *f.spec.Load()
		spec.RateLimit = 5
		f.SetSpec(spec)
		f.gateway.options.ClientHeader = "api-key"
		send := func(header string, count int) (answers []string) {
			for range count {
				buyer := &recording{sent: strings.NewReader("GET /function/f/0s HTTP/1.1\r\nHost: shop\r\n" + header + "\r\n")}
				x := exchangeOn(buyer, f.gateway.budget)
				x.readHeader()
				f.gateway.Handle(x)
				answer := buyer.received.String()
				if answers = append(answers, answer[9:12]); answer[9:12] == "429" && !(strings.Contains(answer, "Retry-After") && strings.Contains(answer, "rate_limited")) {
					t.Error(answer)
				}
			}
			return answers
		}
		got := fmt.Sprint(send("Api-Key: a\r\n", 6), send("Api-Key: a\r\nForktree-Client-Key: c\r\n", 1), send("Api-Key: b\r\n", 1), send("", 1))
		time.Sleep(2 * time.Second / 5)
		if got += fmt.Sprint(send("Api-Key: a\r\n", 3)); got != "[200 200 200 200 200 429] [429] [200] [200][200 200 429]" {
			t.Error(got)
		}
		if c := f.Counters(); c.Entered != 9 || c.RateLimited != 3 {
			t.Errorf("what is over the limit should be no demand: %+v", c)
		}
	})
}
