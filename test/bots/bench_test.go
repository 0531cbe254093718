// Package bots sets bots on a sale, on real nodes and behind a real HAProxy.
// The figures come from
//
//	go test ./test/bots -run '^$' -bench . -benchtime 1x -timeout 1h
package bots

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/serve/gateway"
)

const (
	deadline = 250 * time.Millisecond
	// The bots come after calm, and stay for siege. Its first part is the onset.
	calm, siege, onset = 3 * time.Second, 30 * time.Second, 3 * time.Second
)

// BenchmarkBots reports the share of buyers who got no timely answer, from the
// bots' first request on, and again without the onset. It also reports how much of
// the quota's time the bots still got, and the least served bot's part of the most.
func BenchmarkBots(b *testing.B) {
	for _, kind := range []struct {
		name        string
		connections int
		cost        time.Duration
	}{{"flood", 1000, service}, {"slow-200ms", 30, 200 * time.Millisecond}, {"slow-1s", 30, time.Second}} {
		for _, front := range []string{direct, gateway.XForwardedFor, gateway.ProxyProtocol} {
			for seed := range uint64(5) {
				b.Run(fmt.Sprintf("%s/%s/seed=%d", kind.name, front, seed+1), func(b *testing.B) {
					besiege(b, front, &attack{connections: kind.connections, cost: kind.cost}, seed+1)
				})
			}
		}
	}
}

// besiege draws from the seed the quota, the buyers' rate, addresses and times, and
// the bots' addresses and gateways.
func besiege(b *testing.B, front string, bots *attack, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	quota, perSecond := 8+random.IntN(9), 100+200*random.Float64()
	addresses := []int{1, 20, 500, 5000, 50_000}[seed%5]
	bots.addresses = 2 + random.IntN(4)
	doors := openSale(b, front, func(fn *manifest.Function) { fn.Quota, fn.Deadline = quota, deadline })
	botDoors := doors[random.IntN(len(doors)):]

	var mu sync.Mutex
	var buyers sync.WaitGroup
	var times []time.Duration
	var offered, lost [2]float64 // in the onset, and after it
	var late, overShare float64  // of all those lost
	var stop func()
	began := time.Now()
	for number, due := 0, time.Duration(0); due < calm+siege; number++ {
		due += time.Duration(random.ExpFloat64() / perSecond * float64(time.Second))
		if time.Sleep(due - time.Since(began)); due > calm && stop == nil {
			stop = bots.launch(b, botDoors)
		}
		due, door, from := due, doors[min(random.IntN(len(doors)), random.IntN(len(doors)))], buyerAt(random.IntN(addresses))
		buyers.Go(func() {
			err := buy(door, from, number, "")
			took := time.Since(began) - due
			if _, refused := err.(refusal); err != nil && !refused {
				b.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			if part := min((due-calm)/onset, 1); due > calm {
				times = append(times, took)
				if offered[part]++; err != nil || took > deadline {
					if lost[part]++; err == nil {
						late++
					} else if strings.Contains(err.Error(), "had its share") {
						overShare++
					}
				}
			}
		})
	}
	buyers.Wait()
	stop()

	var answered []int64
	var botTime time.Duration
	for i := range bots.addresses {
		answered = append(answered, bots.answered[i].Load())
		botTime += time.Duration(answered[i]) * bots.cost
	}
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100*(lost[0]+lost[1])/(offered[0]+offered[1]), "lost-%")
	b.ReportMetric(100*lost[1]/offered[1], "lost-after-onset-%")
	b.ReportMetric(100*late/(offered[0]+offered[1]), "late-%")
	b.ReportMetric(100*overShare/(offered[0]+offered[1]), "over-share-%")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(100*botTime.Seconds()/siege.Seconds()/float64(quota), "bots-%")
	b.ReportMetric(float64(slices.Min(answered))/float64(slices.Max(answered)), "evenness")
}
