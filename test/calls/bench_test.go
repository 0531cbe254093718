package calls_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/sys/cores"
)

// BenchmarkCall times one request at a time. What a call adds is its line less that of "none".
func BenchmarkCall(b *testing.B) {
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
				fn.Quota, fn.DirtyBudgetBytes = 1, 256<<20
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
				b.Run(way[0], func(b *testing.B) {
					before := s.nodesCPU()
					for b.Loop() {
						if l := s.ask("checkout", way[1], nil); l.Error != "" || l.Status > 200 {
							b.Fatal(l)
						}
					}
					b.ReportMetric(float64((s.nodesCPU()-before).Microseconds())/float64(b.N), "node-µs/op")
				})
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
