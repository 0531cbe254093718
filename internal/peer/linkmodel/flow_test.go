package linkmodel

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// virtualModel has 20 sites of 20 nodes; node i is in site i/20.
func virtualModel(t testing.TB, mbit float64, siteRTT time.Duration) *Model {
	spec := Spec{SiteMbit: mbit, NodeMbit: mbit, NodeRTT: 200 * time.Microsecond, SiteRTT: func(_, _ string) time.Duration { return siteRTT }}
	for i := range 400 {
		spec.Nodes = append(spec.Nodes, Node{Name: fmt.Sprint("n", i), Site: fmt.Sprint("s", i/20), Addr: fmt.Sprint("127.0.0.1:", i)})
	}
	file := filepath.Join(t.TempDir(), "links")
	if err := Create(file, spec); err != nil {
		t.Fatal(err)
	}
	m := must(Open(file))
	t.Cleanup(func() { m.Close() })
	return m
}

// saturate runs flows that always have data, in virtual time, and returns
// their rates in Mbit/s and the longest queue that the first one's path had.
func saturate(flows []*flow, from, to moment) (mbit []float64, queue time.Duration) {
	mbit = make([]float64, len(flows))
	for {
		f := slices.MinFunc(flows, func(a, b *flow) int { return int(a.next - b.next) })
		at := max(f.next, from)
		if at >= to {
			return mbit, queue
		}
		sent, _ := f.send(at, math.MaxInt64)
		mbit[slices.Index(flows, f)] += float64(sent) * 8 / 1e6 / (to - from).Seconds()
		queue = max(queue, flows[0].path.backlog(at))
	}
}

func within(t *testing.T, what string, got, want, share float64) {
	t.Helper()
	if math.Abs(got-want) > want*share {
		t.Errorf("%s is %.1f, want %.1f", what, got, want)
	}
}

func TestFlowsShareASiteLinkFairlyWithAShortQueue(t *testing.T) {
	for _, mbit := range []float64{50, 1000, 10000} {
		for _, n := range []int{1, 4, 16, 64} {
			m := virtualModel(t, mbit, 60*time.Millisecond)
			var flows []*flow
			for i := range n {
				flows = append(flows, &flow{path: m.path(i%20, 20+i*5), next: moment(i) * 7 * time.Millisecond})
			}
			saturate(flows, 0, 2*time.Second)
			rates, queue := saturate(flows, 2*time.Second, 3*time.Second)
			for _, rate := range rates {
				within(t, fmt.Sprintf("the rate of one of %d flows on %v Mbit/s", n, mbit), rate, mbit/float64(n), 0.05)
			}
			// Each flow has at least a packet in the queue, as on a real link.
			packets := time.Duration(float64(n*packetBytes) * 8000 / mbit)
			if queue < standingQueue || queue > 2500*time.Microsecond+packets {
				t.Errorf("%d flows on %v Mbit/s queue for %v", n, mbit, queue)
			}
			t.Logf("%d flows on %v Mbit/s queue for %v", n, mbit, queue)
		}
	}
}

func TestAFlowHeldUpElsewhereWastesNothing(t *testing.T) {
	m := virtualModel(t, 10000, 10*time.Millisecond)
	if err := m.SetNodeRate("n20", 500); err != nil {
		t.Fatal(err)
	}
	flows := []*flow{{path: m.path(0, 20)}, {path: m.path(0, 40)}}
	saturate(flows, 0, time.Second)
	rates, _ := saturate(flows, time.Second, 2*time.Second)
	within(t, "the slow flow's rate", rates[0], 500, 0.10)
	within(t, "the sum", rates[0]+rates[1], 10000, 0.01)
}

func TestALightFlowWaitsOnlyForTheQueue(t *testing.T) {
	m := virtualModel(t, 10000, 0)
	saturate([]*flow{{path: m.path(0, 1)}, {path: m.path(0, 2)}}, 0, time.Second)
	light := flow{path: m.path(0, 3)}
	for range 10 {
		_, arrives := light.send(max(light.next, time.Second), 200)
		if took := arrives - time.Second; took < standingQueue || took > 2*time.Millisecond {
			t.Errorf("a small message behind bulk data took %v", took)
		}
	}
}

func TestSlowStartHappensWhenFreshAndAfterIdling(t *testing.T) {
	const rtt = 30 * time.Millisecond
	f := &flow{path: virtualModel(t, 10000, rtt).path(0, 20)}
	roundsToFill := func(start moment) (rounds int) {
		for at := start; ; at += rtt {
			if rates, _ := saturate([]*flow{f}, at, at+rtt); rates[0] > 7000 {
				return rounds
			}
			rounds++
		}
	}
	for _, c := range []struct {
		start  moment
		rounds int
	}{{time.Second, 11}, {1500 * time.Millisecond, 0}, {time.Minute, 11}} {
		if got := roundsToFill(c.start); got != c.rounds {
			t.Errorf("from %v the path filled after %d round trips, want %d", c.start, got, c.rounds)
		}
	}
}
