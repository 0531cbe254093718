package sim

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
)

// A controlLoad is the planning messages that one node sent and received.
type controlLoad struct {
	messages, bytes int
	codec           time.Duration // to encode or decode them, on this machine
}

// controlTraffic plays the scenario, and returns the load over its scored seconds
// on the busiest node in each role.
func controlTraffic(t testing.TB, o Options) map[string]controlLoad {
	w := newWorld(o)
	loads, roles := map[string]*controlLoad{}, map[string]string{}
	add := func(node string, bytes int, codec time.Duration) {
		if loads[node] == nil {
			loads[node], roles[node] = &controlLoad{}, "member"
		}
		l := loads[node]
		l.messages, l.bytes, l.codec = l.messages+1, l.bytes+bytes, l.codec+codec
	}
	w.overhear = func(from *node, sent agent.Envelope) {
		if !w.Scenario.Score.Contains(w.now - w.zero) {
			return
		}
		began := time.Now()
		payload := plan.Encode(sent.Message)
		add(from.name, len(payload), time.Since(began))
		began = time.Now()
		if _, err := plan.Decode(payload); err != nil {
			t.Fatal(err)
		}
		add(sent.To, len(payload), time.Since(began))
		if sent.Message.Plan != nil {
			roles[from.name] = "lead"
		} else if sent.Message.Orders != nil && roles[from.name] != "lead" {
			roles[from.name] = "planner"
		}
	}
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	busiest := map[string]controlLoad{}
	for node, l := range loads {
		if l.bytes > busiest[roles[node]].bytes {
			busiest[roles[node]] = *l
		}
	}
	return busiest
}

func BenchmarkControlTraffic(b *testing.B) {
	for _, name := range []string{"onsale-100", "onsale-800", "onsale-4000"} {
		b.Run(name, func(b *testing.B) {
			o := options(b, name, policy.Default)
			seconds := (o.Scenario.Score.To - o.Scenario.Score.From).Seconds()
			for b.Loop() {
				for role, l := range controlTraffic(b, o) {
					b.ReportMetric(float64(l.messages)/seconds, role+"-messages/s")
					b.ReportMetric(float64(l.bytes)/1e3/seconds, role+"-kB/s")
					b.ReportMetric(l.codec.Seconds()/seconds, role+"-codec-cores")
				}
			}
		})
	}
}
