package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/calendar"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

const (
	lastChange = 12.0 // the second by which a tight market has had all its claims and faults
	settledBy  = 30.0 // seconds after the last of them
	namedAfter = 27.0 // seconds of shortage without a break: 25, two start times and the reports' way
)

// A tightMarket has quotas that leave little or nothing to spare. Its slices are by function, and callers come first.
type tightMarket struct {
	market
	minimums, windows, holds []int
	holdAt, opensAt          float64
	lostAt, drainedAt        float64 // or 0
	drained                  int     // a machine, counted from the last
	streamed                 int
	streamsAt                float64
	grace                    time.Duration
}

func drawTightMarket(seed uint64) *tightMarket {
	r := rand.New(rand.NewPCG(seed, 2320))
	moment := func() float64 { return 4 + (lastChange-4)*r.Float64() }
	m := &tightMarket{
		market:   market{seed: seed, sites: pick(r, "[2, 2, 2]", "[1, 2, 2]", "[2, 1, 1, 2]"), room: pick(r, 4, 6, 9, 12), replicas: r.IntN(2) == 0},
		minimums: make([]int, 4), windows: make([]int, 4), holds: make([]int, 4),
		holdAt: moment(), opensAt: moment(), drained: r.IntN(4),
		streamed: r.IntN(4), streamsAt: 2 + 4*r.Float64(), grace: pick(r, 5*time.Second, 15*time.Second),
	}
	m.minimums[r.IntN(4)], m.windows[r.IntN(4)], m.holds[r.IntN(4)] = 1+r.IntN(3), 1+r.IntN(5), 1+r.IntN(12)
	faults := pick(r, "loss", "loss", "drain", "loss and drain")
	if strings.Contains(faults, "loss") {
		m.lostAt = moment()
	}
	if strings.Contains(faults, "drain") {
		m.drainedAt = moment()
	}
	m.seconds = int(math.Ceil(m.settledAt())) + 5
	m.functions = []stall{
		{name: "checkout", calls: pick(r, "pricing", "pricing, seats"), rps: 20}, {name: "pricing", calls: "seats"}, {name: "seats"}, {name: "browse", rps: 20},
	}
	quotas := make([]int, 4)
	for i := 3; i >= 0; i-- {
		f := &m.functions[i]
		f.priority, f.serviceMS = pick(r, 0, 0, 5), pick(r, 5, 20, 60)
		enough := max(m.floor(i), m.need(i, quotas))
		f.quota = pick(r, enough, enough+1, 2*enough)
		quotas[i] = f.quota
	}
	return m
}

func (m *tightMarket) settledAt() float64 {
	return max(m.holdAt, m.opensAt, m.lostAt, m.drainedAt) + settledBy
}

func (m *tightMarket) minimum(i int) int { return max(m.minimums[i], m.windows[i]) }
func (m *tightMarket) floor(i int) int   { return max(m.minimum(i), m.holds[i]) }

func (m *tightMarket) calls(caller, callee int) bool {
	return strings.Contains(m.functions[caller].calls, m.functions[callee].name)
}

// chain is a function with all that it calls, directly or not, once for each way.
func (m *tightMarket) chain(i int) []int {
	chain := []int{i}
	for callee := range m.functions {
		if m.calls(i, callee) {
			chain = append(chain, m.chain(callee)...)
		}
	}
	return chain
}

func (m *tightMarket) rate(i int) float64 {
	rate := float64(m.functions[i].rps)
	for caller := range m.functions {
		if m.calls(caller, i) {
			rate += m.rate(caller)
		}
	}
	return rate
}

// service is in seconds. It includes each call's way to another site, and its wait in the queue for the callee's instances.
func (m *tightMarket) service(i int, instances []int) float64 {
	const hop = 0.010
	service := float64(m.functions[i].serviceMS) / 1000
	for callee := range m.functions {
		if m.calls(i, callee) {
			call, n := m.service(callee, instances), float64(instances[callee])
			service += hop + call/(1-math.Pow(min(m.rate(callee)*call/n, 0.99), max(n, 1)))
		}
	}
	return service
}

// need is the quota that docs/operations.md advises for a function's requests, before any margin.
func (m *tightMarket) need(i int, instances []int) int {
	return int(math.Ceil(m.rate(i) * m.service(i, instances) / 0.88))
}

// A flaw is a broken demand. Its bug is an id of the known issues, if it has that one's cause.
type flaw struct{ text, bug string }

// A trial is one run of a tight market.
type trial struct {
	*tightMarket
	w     *world
	flaws map[string]flaw // the first of each kind
	met   map[string]bool // the kinds of case that came about

	named []bool // status has named the function since the market should have settled
	// The seconds at which the function last had its floor, and last had more instances than its requests keep busy.
	flooredAt, carriedAt []float64
}

func (m *tightMarket) play(t *testing.T) *trial {
	t.Helper()
	w := m.world(t)
	tr := &trial{tightMarket: m, w: w, flaws: map[string]flaw{}, met: map[string]bool{},
		named: make([]bool, 4), flooredAt: make([]float64, 4), carriedAt: make([]float64, 4)}
	w.minimums = map[string]int{}
	for i, f := range m.functions {
		w.minimums[f.name] = m.minimums[i]
		if m.holds[i] > 0 {
			w.atSecond(m.holdAt, func() { w.scale(&scaleRequest{fn: w.functions[i], instances: m.holds[i]}, forGood) })
		}
		if m.windows[i] > 0 {
			w.atSecond(1, func() {
				f, opens := w.functions[i], time.Time{}.Add(w.zero+seconds(m.opensAt))
				f.record = new(*f.record)
				f.record.Windows = []calendar.Window{{Instances: m.windows[i], Start: opens, End: opens.Add(time.Hour)}}
				w.ledger.revision++
				w.notifyAll()
			})
		}
	}
	w.atSecond(m.streamsAt, func() {
		tr.met["streams"] = readyInFleet(w.functions[m.streamed]) > 0
		w.openStreams(m.streamed, m.grace)
	})
	if m.lostAt > 0 {
		w.atSecond(m.lostAt, w.loseSite)
	}
	if m.drainedAt > 0 {
		w.atSecond(m.drainedAt, func() {
			if n := w.machines[len(w.machines)-1-m.drained].node; n != nil {
				tr.met["a drain of a node with rights"] = slices.ContainsFunc(w.functions, func(f *function) bool { return f.heldBy(n.machine) > 0 })
				n.drain()
			}
		})
	}
	w.atSecond(0, func() {
		w.every(10*time.Millisecond, nil, func() bool { tr.checkQuota(); tr.noteInstances(); return true })
	})
	for at := m.settledAt(); at < float64(m.seconds); at += 0.25 {
		w.atSecond(at, tr.checkClaims)
	}
	w.mustPlay(t)
	tr.checkBuyers()
	return tr
}

func (tr *trial) second() float64 { return (tr.w.now - tr.w.zero).Seconds() }

func (tr *trial) flaw(i int, kind, bug, format string, args ...any) {
	if kind = tr.functions[i].name + " " + kind; tr.flaws[kind+bug].text == "" {
		tr.flaws[kind+bug] = flaw{fmt.Sprintf("seed %d: %s: %s", tr.seed, kind, fmt.Sprintf(format, args...)), bug}
	}
}

func (tr *trial) noteInstances() {
	if tr.second() > float64(tr.seconds) {
		return
	}
	for i, f := range tr.w.functions {
		ready, leastService := readyInFleet(f), 0.0
		for _, j := range tr.chain(i) {
			leastService += float64(tr.functions[j].serviceMS) / 1000
		}
		if ready >= tr.floor(i) {
			tr.flooredAt[i] = tr.second()
		}
		if ready == f.Quota || float64(ready) > tr.rate(i)*leastService { // status counts none beyond the quota
			tr.carriedAt[i] = tr.second()
		}
	}
}

// checkQuota is stricter than the world's own count, which would let the living use the rights of the dead.
func (tr *trial) checkQuota() {
	for n := range tr.w.nodes {
		for i, d := range n.deployments {
			if rights := d.fn.heldBy(n.machine); len(d.instances) > rights {
				tr.flaw(i, "exceeds its rights", "", "at %.2f s, %s runs %d on %d", tr.second(), n.name, len(d.instances), rights)
			}
		}
	}
}

// means reads the rights from the ledger. Those of a drained node count, since it has to hand them over.
// The room is ample if it has a place for all that the rights allow, or for each claim and one more in each site.
func (tr *trial) means() (rights []int, roomy bool) {
	room := 0
	rights = make([]int, len(tr.functions))
	for n := range tr.w.nodes {
		if n.phase == rules.InService {
			room += tr.room
		}
		for i, f := range tr.w.functions {
			rights[i] += f.heldBy(n.machine)
		}
	}
	for i := range tr.functions {
		room -= min(rights[i], max(tr.floor(i), tr.need(i, rights))+len(tr.w.sites))
	}
	return rights, room >= 0
}

// servable says that the rights can carry the requests of a function, and of all that it calls.
func (tr *trial) servable(i int, rights []int) bool {
	return !slices.ContainsFunc(tr.chain(i), func(j int) bool { return rights[j] < tr.need(j, rights) })
}

func (tr *trial) checkClaims() {
	var lead *node
	for n := range tr.w.nodes {
		if n.agent.Leads() {
			lead = n
		}
	}
	rights, roomy := tr.means()
	for i, f := range tr.w.functions {
		ready, floor, unmet := readyInFleet(f), tr.floor(i), lead.deployments[i].rules.Unmet()
		tr.named[i] = tr.named[i] || unmet.Text != ""
		check := func(flawed bool, kind, bug string) {
			if flawed {
				tr.flaw(i, kind, bug, "at %.2f s, %d ready for a minimum of %d, a hold of %d and a need of %d, with %d of %d rights; roomy is %v, and unmet is %q",
					tr.second(), ready, tr.minimum(i), tr.holds[i], tr.need(i, rights), rights[i], f.Quota, roomy, unmet.Text)
			}
		}
		check(ready < min(tr.minimum(i), rights[i]), "is below its minimum", knownIf(!roomy && rights[i] == tr.minimum(i) && unmet.Instances > ready, "J2324"))
		check(roomy && ready < min(floor, rights[i]), "leaves rights unused", "")
		check(ready < floor && unmet.Instances <= ready, "is short, and not named", knownIf(tr.second() < tr.flooredAt[i]+namedAfter, "J2322"))
		check(roomy && rights[i] >= floor && tr.servable(i, rights) && unmet.Text != "", "is named, though it has the means", "")
		for kind, came := range map[string]bool{
			"room that may not do":            !roomy,
			"a hold that needs every right":   roomy && tr.holds[i] == rights[i] && rights[i] > 1,
			"a min that needs every right":    roomy && tr.minimums[i] == rights[i] && rights[i] > 1,
			"a window that needs every right": roomy && tr.windows[i] == rights[i] && rights[i] > 1,
			"calls that need every right":     roomy && len(tr.chain(i)) > 1 && tr.servable(i, rights) && tr.need(i, rights) == rights[i],
			"too few rights for a hold":       rights[i] < tr.holds[i],
			"too few rights for a min":        rights[i] < tr.minimums[i],
			"too few rights for a window":     rights[i] < tr.windows[i],
			"too few rights for the requests": rights[i] < tr.need(i, rights),
			"enough rights after a lost site": roomy && rights[i] < f.Quota && rights[i] >= floor && floor > 0 && tr.servable(i, rights),
			"unequal priorities":              f.Priority != tr.functions[0].priority,
		} {
			tr.met[kind] = tr.met[kind] || came
		}
	}
}

func (tr *trial) checkBuyers() {
	rights, roomy := tr.means()
	report := tr.w.report()
	for i, f := range tr.functions {
		lost := report.Functions[f.name].LostPct
		inChain := func(is func(j int) bool) bool { return slices.ContainsFunc(tr.chain(i), is) }
		switch {
		case lost <= 1:
		case roomy && tr.servable(i, rights):
			noneSpare := inChain(func(j int) bool { return rights[j] == tr.need(j, rights) })
			tr.flaw(i, "loses buyers, though it has the means", knownIf(noneSpare && lost < 5, "J2323"), "%.0f%%, with rights %v", lost, rights)
		case !inChain(func(j int) bool { return tr.named[j] }):
			unbroken := inChain(func(j int) bool { return float64(tr.seconds) > tr.carriedAt[j]+namedAfter })
			tr.flaw(i, "loses buyers, and nothing is named", knownIf(!unbroken && lost < 15, "J2322"), "%.0f%%, with rights %v; roomy is %v", lost, rights, roomy)
		}
	}
}

func knownIf(hasCause bool, bug string) string {
	if hasCause {
		return bug
	}
	return ""
}

// judge plays a seed. It returns the kinds of case that came about.
func judge(t *testing.T, seed uint64) map[string]bool {
	t.Helper()
	tr := drawTightMarket(seed).play(t)
	for _, f := range tr.flaws {
		switch f.bug {
		case "J2322":
			testenv.KnownBug(t, "J2322").Errorf("%s", f.text)
		case "J2323":
			testenv.KnownBug(t, "J2323").Errorf("%s", f.text)
		case "J2324":
			testenv.KnownBug(t, "J2324").Errorf("%s", f.text)
		default:
			t.Errorf("%s\n%+v", f.text, *tr.tightMarket)
		}
	}
	return tr.met
}

// Whenever the living nodes' rights and room could meet the claims, they are met within 30 s. Otherwise status names one that is not.
func TestClaimsAreMetIfThereAreRightsAndNamedIfNot(t *testing.T) {
	var mu sync.Mutex
	played, met := 0, map[string]int{}
	t.Cleanup(func() {
		t.Logf("of %d seeds: %v", played, met)
		for kind, count := range met {
			if count == 0 && played >= 50 {
				t.Errorf("no seed had %s", kind)
			}
		}
	})
	for i := range *seeds / 6 {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			kinds := judge(t, *firstSeed+i)
			mu.Lock()
			defer mu.Unlock()
			played++
			for kind, came := range kinds {
				count := met[kind]
				if came {
					count++
				}
				met[kind] = count
			}
		})
	}
}

func TestTightMarketsThatHaveShownBugs(t *testing.T) {
	for bug, seeds := range map[string][]uint64{"J2320": {87, 91}, "J2321": {195, 268}, "J2322": {324, 377}, "J2323": {296}, "J2324": {126}} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(bug, "-", seed), func(t *testing.T) {
				t.Parallel()
				judge(t, seed)
			})
		}
	}
}
