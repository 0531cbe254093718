package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// A function with a minimum gets a request that names nodes, for more or for fewer.
// Then one of those nodes dies.
func TestMinimumHoldsWhateverNodesARequestNames(t *testing.T) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seeds/3; seed++ {
		workers.Go(func() error {
			if flaw := pinAndKill(t, rand.New(rand.NewPCG(seed, 2))); flaw != "" {
				t.Errorf("seed %d: %s", seed, flaw)
			}
			return nil
		})
	}
	workers.Wait()
}

func pinAndKill(t *testing.T, r *rand.Rand) (flaw string) {
	least := 1 + r.IntN(5)
	asked, sites := 1+r.IntN(6), pick(r, "[5]", "[3, 3]", "[3, 1, 2]")
	most := pick(r, max(least, asked), least+asked, 24)
	w := sale{sites: sites, quota: most, start: "instances: 0, where: spread", calm: 1, peak: 1}.world(t)
	if err := w.play(t.Context()); err != nil {
		return err.Error()
	}
	f := w.functions[0]
	f.setMin(least)
	ready := func() (total int) {
		for n := range w.nodes {
			total += n.deployments[0].core.Ready()
		}
		return total
	}
	if !w.await(t.Context(), time.Minute, func() bool { return ready() >= least }) {
		return "the minimum was never met"
	}
	w.advance(w.now + 2*time.Second)

	var named []*machine
	request := &scaleRequest{fn: f, instances: asked}
	for _, i := range r.Perm(len(w.machines))[:min(asked, 1+r.IntN(2))] {
		named, request.nodes = append(named, w.machines[i]), append(request.nodes, w.machines[i].name)
	}
	describe := func(format string, args ...any) {
		if flaw == "" {
			flaw = fmt.Sprintf("in %s with min %d, quota %d and %d asked of %v: ", sites, least, most, asked, request.nodes) + fmt.Sprintf(format, args...)
		}
	}
	pins := request.hold(w.now).Pinned(func(string) bool { return true })
	request.done = func(_ int, failure string) {
		// With no right to spare an instance would have to end before its successor starts.
		if failure != "" && (most > least || !strings.Contains(failure, "`min`")) {
			describe("the request failed: %s", failure)
		}
		for _, m := range named {
			if has := m.node.deployments[0].core.Ready(); failure == "" && has < pins[m.name] {
				describe("the request was called ready with %d on %s", has, m.name)
			}
		}
	}
	w.scale(request, forGood)
	until := w.now + 30*time.Second
	w.every(5*time.Millisecond, nil, func() bool {
		if ready() < least && w.now < until {
			describe("only %d were ready meanwhile", ready())
		}
		return w.now < until
	})
	if w.advance(until); ready() < least {
		describe("only %d are ready", ready())
	}

	victim := named[0]
	left := most
	for _, parcel := range f.parcels[victim.index] {
		left -= parcel.Count
	}
	victim.node.kill()
	if w.advance(w.now + 20*time.Second); ready() < min(least, left) {
		describe("after %s died only %d are ready, with %d rights left", victim.name, ready(), left)
	}
	return flaw
}

// Buyers keep every instance busy, and the quota has few rights beyond the minimum. A
// second request then names other nodes.
func TestMinimumHoldsWhileNamedNodesTakeOverUnderLoad(t *testing.T) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seeds/10; seed++ {
		workers.Go(func() error {
			if flaw := pinUnderLoad(t, rand.New(rand.NewPCG(seed, 3))); flaw != "" {
				t.Errorf("seed %d: %s", seed, flaw)
			}
			return nil
		})
	}
	workers.Wait()
}

func pinUnderLoad(t *testing.T, r *rand.Rand) (flaw string) {
	least, sites := 2+r.IntN(15), pick(r, "[5]", "[3, 3]", "[3, 1, 2]", "[2, 2, 2, 2]")
	most := least + 1 + r.IntN(3)
	rate := most * pick(r, 10, 60, 150)
	w := sale{sites: sites, quota: most, start: "instances: 0, where: spread", calm: rate, peak: rate}.world(t)
	describe := func(format string, args ...any) {
		if flaw == "" {
			flaw = fmt.Sprintf("in %s with min %d, quota %d and %d a second, at %v: ", sites, least, most, rate, w.now-w.zero) + fmt.Sprintf(format, args...)
		}
	}
	asked, ended := 0, 0
	w.every(5*time.Millisecond, nil, func() bool {
		if w.now <= w.zero {
			return true
		}
		f, ready := w.functions[0], 0
		if f.record.Min == 0 {
			f.setMin(least)
		}
		for n := range w.nodes {
			ready += n.deployments[0].core.Ready()
		}
		if asked > 0 && ready < least {
			describe("only %d were ready", ready)
		}
		if asked == ended && asked < 2 && ready >= least && w.now > w.zero+2*time.Second {
			request := &scaleRequest{fn: f, instances: 1 + r.IntN(min(8, most))}
			for _, i := range r.Perm(len(w.machines))[:min(request.instances, 1+r.IntN(3))] {
				request.nodes = append(request.nodes, w.machines[i].name)
			}
			request.done = func(_ int, failure string) {
				if ended++; failure != "" {
					describe("the request for %d on %v failed: %s", request.instances, request.nodes, failure)
				}
			}
			asked++
			w.scale(request, forGood)
		}
		return true
	})
	if err := w.play(t.Context()); err != nil {
		return err.Error()
	}
	if !w.await(t.Context(), time.Minute, func() bool { return ended == 2 }) {
		describe("only %d requests ended", ended)
	}
	w.advance(w.now + 5*time.Second)
	return flaw
}

// A minimum fills the quota, so none of its instances can move. A request for the same
// total names every node, while the minimum's instances start or long after.
func TestRequestThatNamesEveryNodeIsMetByAMinimumThatFillsTheQuota(t *testing.T) {
	for _, sites := range []string{"[4]", "[3]", "[2, 2]"} {
		for _, quota := range []int{4, 8, 11} {
			for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 5 * time.Second} {
				t.Run(fmt.Sprint(sites, quota, delay), func(t *testing.T) {
					t.Parallel()
					w := sale{sites: sites, quota: quota, start: "instances: 0, where: spread", calm: 1, peak: 1}.world(t)
					if err := w.play(t.Context()); err != nil {
						t.Fatal(err)
					}
					request := &scaleRequest{fn: w.functions[0], instances: quota}
					request.fn.setMin(quota)
					w.advance(w.now + delay)
					for _, m := range slices.Backward(w.machines) {
						request.nodes = append(request.nodes, m.name)
					}
					counts := func() (each []int, total int) {
						for _, m := range w.machines {
							each, total = append(each, m.node.deployments[0].core.Ready()), total+m.node.deployments[0].core.Ready()
						}
						return each, total
					}
					request.done = func(_ int, failure string) {
						if each, total := counts(); failure != "" || total != quota || slices.Contains(each, 0) {
							t.Errorf("the request ended with %v ready: %q", each, failure)
						}
					}
					w.scale(request, forGood)
					for most, until := 0, w.now+30*time.Second; w.now < until; w.advance(w.now + 5*time.Millisecond) {
						_, total := counts()
						if most = max(most, total); total < most {
							t.Fatalf("%d were ready, and then only %d", most, total)
						}
					}
				})
			}
		}
	}
}
