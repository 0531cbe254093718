package agent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// The scenarios in testdata run real agents on toy nodes: messages and local
// forks take a millisecond, and an image takes toyTransfer. Run with -rewrite
// to turn a change of behaviour into a diff.
//
//	fleet sites=(4,4) quota=N holders=(a0,b0)   nodes are a0, a1... b0...
//	load SITE rps=N [over=1s]                    ramp to that rate
//	spill SITE rps=N                             what it gets from other sites
//	hold N [mode=lazy] [via=NODE] [for=10s]
//	run DURATION                                 prints what was placed and ended
//	kill|revive|stale-heat|fill-slots|fill-room|fill-memory|slow-down|slow-copy|slow-link NODE...
//	stall                                        the copies that are running
//	delete                                       the function
//	show
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var w *toyFleet
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "fleet" {
				w = newToyFleet(t, d)
				w.run(3 * time.Second)
				return ""
			}
			return w.command(t, d)
		})
	})
}

const (
	toyTransfer  = 400 * time.Millisecond
	toyRoom      = 8
	toyWireBytes = 500 << 20
)

type toyFleet struct {
	now     time.Duration
	nodes   []*toyNode
	mail    []toyLetter
	ramps   map[string]toyRamp
	spills  map[string]float64
	cut     func(from, to string) bool // nil if no link is
	history strings.Builder
	events  []event.Event
}

type toyLetter struct {
	from string
	Envelope
}

type toyRamp struct {
	from, to     float64
	began, lasts time.Duration
}

func (r toyRamp) at(now time.Duration) float64 {
	return r.from + (r.to-r.from)*min(1, float64(now-r.began+1)/float64(r.lasts+1))
}

type toyNode struct {
	*Agent
	local               plan.Local
	entered, spilled    float64
	service             time.Duration
	transfer, wholeAt   time.Duration
	target, room, slots int
	dead, staleHeat     bool
	active              bool // it has traffic
	outlook             plan.Outlook
	routes              *route.Table
	memory              int64 // free, in bytes
	catalog             plan.CatalogVersion
	offline             bool

	// A gift is set aside after pingLag, and reaches the ledger ledgerLag later.
	pingLag, ledgerLag time.Duration
	giving             *plan.Order
	setAsideAt         time.Duration
	gift               map[string]int
	leaving            int
}

func newToyFleet(t testing.TB, d *datadriven.TestData) *toyFleet {
	var sizes []int
	var holders []string
	fn := &plan.Function{Name: "f", Snapshot: "v1", ImageBytes: 600 << 20, WireBytes: toyWireBytes, Idle: 5 * time.Second}
	d.ScanArgs(t, "sites", &sizes)
	d.ScanArgs(t, "holders", &holders)
	d.ScanArgs(t, "quota", &fn.Quota)
	fn.Publishers, fn.Minted = holders, fn.Quota
	siteOf := map[string]string{}
	var names []string
	for i, size := range sizes {
		for j := range size {
			names = append(names, fmt.Sprintf("%c%d", 'a'+i, j))
			siteOf[names[len(names)-1]] = string(rune('a' + i))
		}
	}
	w, fleet := &toyFleet{ramps: map[string]toyRamp{}, spills: map[string]float64{}}, plan.NewFleet(siteOf)
	for i, name := range names {
		n := &toyNode{Agent: New(name, fleet, plan.Default{}, rand.New(rand.NewPCG(1, uint64(i)))), room: toyRoom, slots: 16, memory: 4 << 30, service: 3 * time.Millisecond, transfer: toyTransfer}
		n.SetFunctions([]*plan.Function{fn})
		n.local = plan.Local{Function: fn.Name, Snapshot: fn.Snapshot}
		if slices.Contains(holders, name) {
			n.local.Copy = plan.Whole
		}
		w.nodes = append(w.nodes, n)
	}
	w.node(holders[0]).local.Rights = fn.Quota
	return w
}

func (w *toyFleet) node(name string) *toyNode {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *toyNode) bool { return n.self == name })]
}

func (w *toyFleet) command(t *testing.T, d *datadriven.TestData) string {
	first := ""
	if len(d.CmdArgs) > 0 {
		first = d.CmdArgs[0].Key
	}
	switch d.Cmd {
	case "load":
		ramp := toyRamp{from: w.ramps[first].at(w.now), began: w.now}
		d.ScanArgs(t, "rps", &ramp.to)
		d.MaybeScanArgs(t, "over", &ramp.lasts)
		w.ramps[first] = ramp
	case "delete":
		for _, n := range w.nodes {
			n.Forget(w.now, "f")
			n.SetFunctions(nil)
		}
	case "stall":
		for _, n := range w.nodes {
			if n.local.Copy == plan.Arriving {
				n.transfer, n.wholeAt = time.Minute, w.now+time.Minute
			}
		}
	case "spill":
		var rate float64
		d.ScanArgs(t, "rps", &rate)
		w.spills[first] = rate
	case "hold":
		hold, via := plan.Hold{Function: "f", Order: int64(w.now), Remaining: 10 * time.Second}, w.nodes[0].self
		fmt.Sscan(first, &hold.Instances)
		d.MaybeScanArgs(t, "mode", &hold.Mode)
		d.MaybeScanArgs(t, "for", &hold.Remaining)
		d.MaybeScanArgs(t, "via", &via)
		w.node(via).Hold(w.now, hold)
	case "run":
		duration, err := time.ParseDuration(first)
		if err != nil {
			t.Fatal(err)
		}
		return w.run(duration)
	case "show":
		return w.show()
	default:
		for _, arg := range d.CmdArgs {
			w.node(arg.Key).suffer(t, d.Cmd)
		}
	}
	return ""
}

func (n *toyNode) suffer(t *testing.T, fault string) {
	switch fault {
	case "kill", "revive":
		n.dead = fault == "kill"
	case "stale-heat":
		n.staleHeat = true
	case "fill-slots":
		n.slots = 0
	case "slow-down":
		n.service *= 4
	case "slow-copy":
		n.transfer = time.Minute
	case "slow-link":
		n.transfer = 10 * toyTransfer
	case "fill-memory":
		n.memory = 0
	case "fill-room":
		n.room = 0
	default:
		t.Fatalf("unknown command %q", fault)
	}
}

func (w *toyFleet) run(duration time.Duration) string {
	w.history.Reset()
	for began := w.now; w.now < began+duration; w.now += time.Millisecond {
		mail := w.mail
		w.mail = nil
		for _, letter := range mail {
			if to := w.node(letter.To); !to.dead && (w.cut == nil || !w.cut(letter.from, letter.To)) {
				message, _ := plan.Decode(plan.Encode(letter.Message))
				to.Receive(w.now, letter.from, message)
			}
		}
		for _, n := range w.nodes {
			if !n.dead {
				w.step(n, w.now-began)
			}
		}
	}
	return w.history.String()
}

func (w *toyFleet) step(n *toyNode, elapsed time.Duration) {
	l := &n.local
	rate := w.ramps[n.site].at(w.now) / float64(len(n.fleet.Nodes(n.site)))
	if rate > 0 && !n.active {
		n.Wake(w.now)
	}
	n.active = rate > 0
	n.entered += rate / 1000
	n.spilled += w.spills[n.site] / float64(len(n.fleet.Nodes(n.site))) / 1000
	l.FromOtherSites = uint64(n.spilled)
	if l.Copy == plan.Arriving && w.now >= n.wholeAt {
		l.Copy, l.Parents = plan.Whole, nil
	}
	l.Arrived = 1 - float64(n.wholeAt-w.now)/float64(n.transfer)
	w.give(n)
	l.Leaving = n.leaving
	l.Entered, l.Serving, l.Limit = uint64(n.entered), l.Copy == plan.Whole, min(l.Rights-n.leaving, n.room)
	l.Capacity = l.Limit * btoi(l.Serving)
	l.Ready = min(n.target, l.Capacity)
	l.Live, l.Service = l.Ready, n.service*time.Duration(btoi(l.Ready > 0))
	if w.now >= n.Due() {
		n.Tick(w.now, func() plan.Observation {
			seen := plan.Observation{Functions: []plan.Local{*l}, Catalog: n.catalog, Reached: n.catalog.Revision, Offline: n.offline}
			if !n.staleHeat {
				seen.Heat = &heat.Report{Room: toyRoom, FreeRoom: n.room - l.Live, Slots: 16, FreeSlots: n.slots, IdleCPU: 1, FreeMemory: n.memory}
			}
			return seen
		})
	}
	actions := n.Take()
	for _, envelope := range actions.Send {
		w.mail = append(w.mail, toyLetter{n.self, envelope})
	}
	if len(actions.TestSpeed) > 0 {
		peers := 0.0
		for _, peer := range actions.TestSpeed {
			peers += toyWireBytes / w.node(peer).transfer.Seconds()
		}
		n.Tested(w.now, min(peers, toyWireBytes/n.transfer.Seconds()))
	}
	for _, order := range actions.Orders {
		w.obey(n, order, elapsed)
	}
	w.events = append(w.events, actions.Events...)
	for _, e := range actions.Events {
		switch e.Kind {
		case event.Placed:
			fmt.Fprintf(&w.history, "%6v %s places %s, %s from %v\n", elapsed, n.self, e.Node, e.Mode, e.Why.Parents)
		case event.ScaleOutFailed:
			fmt.Fprintf(&w.history, "%6v %s fails a scale-out to %d: %s\n", elapsed, n.self, e.Wanted, e.Reason)
		}
	}
}

func (w *toyFleet) obey(n *toyNode, order plan.Order, elapsed time.Duration) {
	l := &n.local
	n.target, n.outlook, n.routes = order.Instances, order.Outlook, order.Routes
	switch {
	case order.Fetch == nil || l.Copy != plan.None:
	case n.room == 0:
		fmt.Fprintf(&w.history, "%6v %s refuses\n", elapsed, n.self)
		n.Refuse(w.now, "f", "no room")
	default:
		l.Copy, n.wholeAt = plan.Arriving, w.now+n.transfer
		l.Parents = order.Fetch.Feed.Parents()
	}
	if n.giving == nil && len(order.Give) > 0 {
		order.Give = quota.RetainingGift(order.Give, l.Rights, order.Retain)
		n.giving, n.setAsideAt = &order, w.now+n.pingLag
		w.give(n)
	}
}

// give takes the steps of a gift that are due. The ledger refuses one that would destroy too much.
func (w *toyFleet) give(n *toyNode) {
	l, order := &n.local, n.giving
	if order == nil || w.now < n.setAsideAt {
		return
	}
	if n.gift == nil {
		n.gift = map[string]int{}
		for _, to := range w.nodes {
			n.gift[to.self] = max(0, min(order.Give[to.self], l.Rights-n.leaving-max(l.Live, order.Instances)*btoi(!order.Recall)))
			n.leaving += n.gift[to.self]
		}
		n.gift[quota.Nobody] = min(order.Give[quota.Nobody], l.Rights-n.leaving)
		n.leaving += n.gift[quota.Nobody]
	}
	if n.leaving > 0 && w.now < n.setAsideAt+n.ledgerLag {
		return
	}
	if fn, destroyed := n.functions[0], n.gift[quota.Nobody]; destroyed <= fn.Minted-fn.Quota {
		for _, to := range w.nodes {
			to.local.Rights += n.gift[to.self]
		}
		l.Rights, fn.Minted = l.Rights-n.leaving, fn.Minted-destroyed
	}
	n.giving, n.gift, n.leaving = nil, nil, 0
}

// show prints each node as instances/rights, with * if it has the image.
func (w *toyFleet) show() string {
	var b strings.Builder
	for i, n := range w.nodes {
		switch {
		case n.dead:
			fmt.Fprintf(&b, "%s:dead", n.self)
		default:
			fmt.Fprintf(&b, "%s:%d/%d%s", n.self, n.local.Ready, n.local.Rights, strings.Repeat("*", btoi(n.local.Serving)))
		}
		if i+1 < len(w.nodes) && w.nodes[i+1].site == n.site {
			b.WriteString(" ")
		} else {
			fmt.Fprintf(&b, " (planner %s)\n", n.Planner())
		}
	}
	return b.String()
}

// FuzzMessage gives whatever decodes to a member, a planner and the lead.
func FuzzMessage(f *testing.F) {
	build := func(t testing.TB) *toyFleet {
		return newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
			{Key: "sites", Vals: []string{"2", "2"}}, {Key: "holders", Vals: []string{"a0"}}, {Key: "quota", Vals: []string{"16"}},
		}})
	}
	w := build(f)
	w.node("a0").Hold(0, plan.Hold{Function: "f", Order: 1, Instances: 12, Remaining: time.Second})
	for range 100 {
		w.run(time.Millisecond)
		for _, letter := range w.mail {
			f.Add(plan.Encode(letter.Message))
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, err := plan.Decode(payload)
		if err != nil {
			return
		}
		w := build(t)
		w.run(100 * time.Millisecond)
		for _, n := range w.nodes {
			for _, from := range w.nodes {
				n.Receive(w.now, from.self, message)
			}
		}
		w.run(100 * time.Millisecond)
	})
}
