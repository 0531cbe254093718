package calls_test

import (
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/sys/cores"
)

// BenchmarkCall has one client, and then many. What a call adds is its line less that of "none".
func BenchmarkCall(b *testing.B) {
	const lanes = 32
	for _, language := range []string{"go", "node"} {
		b.Run(language, func(b *testing.B) {
			s := newShop(b, language, []int{2})
			checkout := s.function("checkout", "near", "far")
			checkout.AllowHosts = []string{s.Nodes[0].GatewayAddr}
			for name, node := range map[string]string{"near": "s0-n0", "far": "s0-n1", "checkout": "s0-n0"} {
				fn := s.function(name)
				if name == checkout.Name {
					fn = checkout
				}
				fn.Quota, fn.Concurrency, fn.DirtyBudgetBytes = 1, lanes, 256<<20
				s.deploy(fn)
				s.place(name, node)
			}
			for _, way := range [][2]string{
				{"none", ""}, {"same-node", "to=near"}, {"other-node", "to=far"},
				{"public-gateway", "first=" + url.QueryEscape(s.Nodes[0].GatewayURL()+"/function/near/")},
			} {
				for range 3000 {
					s.ask("checkout", way[1], nil)
				}
				for _, clients := range []int{1, lanes} {
					b.Run(fmt.Sprint(way[0], "/", clients), func(b *testing.B) { s.timeRequests(b, way[1], clients) })
				}
			}
		})
	}
}

func (s *shop) nodesCPU() (total time.Duration) {
	for _, node := range s.Nodes {
		used, err := cores.ProcessTime(node.PID())
		if err != nil {
			s.t.Error(err)
		}
		total += used
	}
	return total
}

func (s *shop) timeRequests(b *testing.B, query string, clients int) {
	before := s.nodesCPU()
	var sent atomic.Int64
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for sent.Add(1) <= int64(b.N) {
				if l := s.ask("checkout", query, nil); l.Name == "" || l.Error != "" || l.Status > 200 {
					b.Error(l)
					return
				}
			}
		})
	}
	all.Wait()
	b.ReportMetric(float64((s.nodesCPU()-before).Microseconds())/float64(b.N), "node-µs/op")
}
