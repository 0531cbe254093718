package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Limits far above any real run, so that a slip of the finger is an error
// instead of an exhausted machine.
const (
	maxSites     = 2000
	maxNodes     = 100_000
	maxInstances = 10_000_000
	maxPriority  = 1_000_000
	maxRate      = 1e9
	maxPayment   = 2 * time.Second
	maxSkew      = 10
	maxMbit      = 1e8
)

// leastCores is the smallest share that the kernel can give in each of a starved node's periods.
const leastCores = 0.05

// MaxConcurrency is the most that a manifest allows.
const MaxConcurrency = 1024

// Load reads a scenario file. A mistake in it is an *Error.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse reads a scenario; file is its name in errors. A mistake is an *Error.
func Parse(file string, data []byte) (*Scenario, error) {
	var document, extra yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, &Error{File: file, Line: 1, Message: "the file is empty; a scenario needs a fleet and functions"}
	} else if err != nil {
		return nil, syntaxError(file, err)
	}
	if err := decoder.Decode(&extra); err == nil {
		return nil, &Error{File: file, Line: extra.Line, Message: "a file holds one scenario; remove this second document"}
	} else if !errors.Is(err, io.EOF) {
		return nil, syntaxError(file, err)
	}
	p := &parser{file: file}
	s := parseScenario(p.value("the scenario", document.Content[0]))
	if p.err != nil {
		return nil, p.err
	}
	return s, nil
}

var yamlLine = regexp.MustCompile(`^line (\d+): `)

func syntaxError(file string, err error) *Error {
	e := &Error{File: file, Line: 1, Message: strings.TrimPrefix(err.Error(), "yaml: ")}
	if m := yamlLine.FindStringSubmatch(e.Message); m != nil {
		e.Line, _ = strconv.Atoi(m[1])
		e.Message = e.Message[len(m[0]):]
	}
	return e
}

func parseScenario(v value) *Scenario {
	v.mapping("name", "seed", "fleet", "functions", "deadline_ms", "score", "events")
	base := filepath.Base(v.parser.file)
	s := &Scenario{
		Name:     v.key("name").text(strings.TrimSuffix(base, filepath.Ext(base))),
		Seed:     uint64(v.key("seed").integer(1, 0, math.MaxInt)),
		Fleet:    parseFleet(v.key("fleet").required()),
		Deadline: v.key("deadline_ms").duration(time.Millisecond, 250, 1),
	}
	room := s.Fleet.NodeCount() * s.Fleet.InstancesPerNode
	for _, item := range v.key("functions").required().list() {
		f := parseFunction(item, s.Fleet)
		if s.FunctionIndex(f.Name) >= 0 {
			item.key("name").failf("two functions are named %q", f.Name)
		}
		if room -= f.Start.Instances; room < 0 {
			item.key("start").failf("the fleet has room for %d fewer instances than start asks for", -room)
		}
		s.Functions = append(s.Functions, f)
	}
	if len(s.Functions) == 0 {
		v.key("functions").failf("functions must list at least one function")
	}
	if v.parser.err == nil {
		checkCalls(v.key("functions").list(), s)
	}
	if s.HasPurchases() && (s.HasBrowsers() || slices.ContainsFunc(s.Functions, func(f Function) bool { return f.Payment > 0 })) {
		v.key("functions").failf("a scenario with a purchase can have neither buyers nor payment_ms")
	}
	if most := max(0, s.Fleet.NodeCount()-2*len(s.Functions)); s.Fleet.Slow.Count > most {
		v.key("fleet").key("slow_nodes").failf("at most %d nodes can be slow, since each function has two publishers and they never are", most)
	}

	score := v.key("score")
	from, to := score.pair("[from_s, to_s]")
	s.Score = Window{from.duration(time.Second, 0, 0), to.duration(time.Second, s.Duration().Seconds(), 0)}
	if s.Score.From >= s.Score.To || s.Score.To > s.Duration() {
		score.failf("score must be a rising span within the traffic, which ends at %g s", s.Duration().Seconds())
	}

	for _, item := range v.key("events").list() {
		s.Events = append(s.Events, parseEvent(item, s))
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return s
}

func parseFleet(v value) Fleet {
	v.mapping("sites", "site_link_mbit", "node_link_mbit", "site_rtt_ms", "node_rtt_ms",
		"link_slots", "instances_per_node", "node_memory_mb", "standby_mb", "disk_cache_mb", "disk_mb_s", "slow_nodes", "fence_after_s")
	f := Fleet{
		Sites:            parseSites(v.key("sites").required()),
		SiteLinkMbit:     v.key("site_link_mbit").number(10_000, 0.001, maxMbit),
		NodeLinkMbit:     v.key("node_link_mbit").number(10_000, 0.001, maxMbit),
		NodeRTT:          v.key("node_rtt_ms").duration(time.Millisecond, 0.2, 0),
		LinkSlots:        v.key("link_slots").integer(16, 0, 65535),
		InstancesPerNode: v.key("instances_per_node").integer(8, 1, 65535),
		NodeMemoryMB:     v.key("node_memory_mb").integer(0, 1, 1<<30),
		DiskCacheMB:      v.key("disk_cache_mb").integer(1024, 0, 1<<30),
		DiskMBPerS:       v.key("disk_mb_s").number(1000, 0.001, maxMbit),
		FenceAfter:       v.key("fence_after_s").duration(time.Second, 0, 0.001),
	}
	if standby := v.key("standby_mb"); standby.present() {
		f.StandbyMB = new(standby.integer(0, 0, 1<<30))
	}
	if slow := v.key("slow_nodes").mapping("count", "link_mbit"); slow.present() {
		f.Slow = SlowNodes{
			Count:    slow.key("count").required().integer(0, 0, maxNodes),
			LinkMbit: slow.key("link_mbit").required().number(0, 0.001, f.NodeLinkMbit),
		}
	}
	rtt := v.key("site_rtt_ms")
	least, most := rtt.pair("[least, most]")
	f.MinSiteRTT, f.MaxSiteRTT = least.duration(time.Millisecond, 10, 0), most.duration(time.Millisecond, 60, 0)
	if f.MinSiteRTT > f.MaxSiteRTT {
		rtt.failf("site_rtt_ms must give the least round trip first")
	}
	return f
}

func parseSites(v value) []int {
	var sites []int
	if v.present() && v.node.Kind == yaml.MappingNode {
		v.mapping("count", "nodes")
		count := v.key("count").required().integer(1, 1, maxSites)
		sites = slices.Repeat([]int{v.key("nodes").required().integer(1, 1, maxNodes)}, count)
	} else {
		for _, item := range v.list() {
			sites = append(sites, item.integer(1, 1, maxNodes))
		}
	}
	switch nodes := (Fleet{Sites: sites}).NodeCount(); {
	case nodes < 2:
		v.failf("sites must hold at least two nodes, because a snapshot is published on two")
	case nodes > maxNodes || len(sites) > maxSites:
		v.failf("sites may hold at most %d nodes in %d sites", maxNodes, maxSites)
	}
	return sites
}

// functionName matches the names that a manifest allows.
var functionName = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)

func parseFunction(v value, fleet Fleet) Function {
	v.name = "a function"
	v.mapping("name", "runtime", "concurrency", "heap_mb", "incompressible", "working_set", "cold_start_s", "service_ms", "service_p99_ms",
		"compute_ms", "payment_ms", "lookups", "writes", "request_kb", "quota", "priority", "calls", "waiting_room", "affinity", "start", "traffic")
	f := Function{
		Name:           v.key("name").required().text(""),
		Concurrency:    v.key("concurrency").integer(0, 1, MaxConcurrency),
		HeapMB:         v.key("heap_mb").required().integer(1, 1, 1<<20),
		Incompressible: v.key("incompressible").number(0.3, 0, 1),
		WorkingSet:     v.key("working_set").number(1, 0.0001, 1),
		ColdStart:      v.key("cold_start_s").duration(time.Second, 4, 0),
		Service:        v.key("service_ms").required().duration(time.Millisecond, 1, 0.001),
		ServiceP99:     v.key("service_p99_ms").duration(time.Millisecond, 0, 0.001),
		Compute:        v.key("compute_ms").duration(time.Millisecond, 0, 0),
		Payment:        v.key("payment_ms").duration(time.Millisecond, 0, 0),
		Lookups:        v.key("lookups").integer(20, 0, 10_000),
		Writes:         v.key("writes").integer(0, 0, 10_000),
		RequestKB:      v.key("request_kb").number(0, 0, 16<<10),
		Quota:          v.key("quota").required().integer(1, 1, maxInstances),
		Priority:       v.key("priority").integer(0, -maxPriority, maxPriority),
		WaitingRoom:    v.key("waiting_room").boolean(),
		Affinity:       oneOf(v.key("affinity"), "", "none", "cookie"),
	}
	if traffic := v.key("traffic"); traffic.present() {
		f.Traffic = parseTraffic(traffic)
	}
	for _, item := range v.key("calls").list() {
		f.Calls = append(f.Calls, item.text(""))
	}
	if runtime := v.key("runtime"); runtime.present() {
		if err := f.Runtime.Set(runtime.text("")); err != nil {
			runtime.failf("there is no runtime %q; %v", f.Runtime, err)
		}
	}
	if !functionName.MatchString(f.Name) {
		v.key("name").failf("name must be up to 63 lower-case letters, digits and inner dashes, starting with a letter, not %q", f.Name)
	}
	// No log-normal has a 99th percentile above exp(2.326²/2) times its mean.
	if f.ServiceP99 != 0 && (f.ServiceP99 < f.Service || float64(f.ServiceP99) > 14.9*float64(f.Service)) {
		v.key("service_p99_ms").failf("service_p99_ms must be from 1 to 14.9 times service_ms, or no log-normal fits both")
	}
	if f.Compute > f.Service {
		v.key("compute_ms").failf("compute_ms is a part of service_ms, so it cannot be more")
	}
	if f.Payment > maxPayment {
		v.key("payment_ms").failf("payment_ms may be at most %d, since the checkout gives up on a payment after 5 s", maxPayment.Milliseconds())
	}
	if fleet.NodeMemoryMB > 0 && f.HeapMB > fleet.NodeMemoryMB {
		v.key("heap_mb").failf("heap_mb does not fit in node_memory_mb, which is %d", fleet.NodeMemoryMB)
	}

	start := v.key("start").mapping("instances", "where", "nodes")
	f.Start = Start{
		Instances: start.key("instances").integer(min(2, f.Quota), 0, maxInstances),
		Where:     oneOf(start.key("where"), Spread, Spread, Publishers),
		Nodes:     start.key("nodes").integer(0, len(fleet.Sites), fleet.NodeCount()),
	}
	if f.Start.Instances > f.Quota {
		start.key("instances").failf("start asks for more instances than the quota of %d", f.Quota)
	}
	if room := 2 * fleet.InstancesPerNode; f.Start.Where == Publishers && f.Start.Instances > room {
		start.key("instances").failf("the two publishers have room for only %d instances", room)
	}
	switch nodes := f.Start.Nodes; {
	case nodes == 0:
	case f.Start.Where != Spread:
		start.key("nodes").failf("nodes needs where: spread")
	case f.Start.Instances < nodes || f.Start.Instances > nodes*fleet.InstancesPerNode:
		start.key("nodes").failf("%d nodes hold from %[1]d to %d instances, not %d", nodes, nodes*fleet.InstancesPerNode, f.Start.Instances)
	}
	return f
}

func parseTraffic(v value) Traffic {
	v.mapping("rps", "key_skew", "site_skew", "hot_set_moves_at_s", "retry", "buyers", "purchase")
	t := Traffic{
		KeySkew:  v.key("key_skew").number(0, 0, maxSkew),
		SiteSkew: v.key("site_skew").number(0, 0, maxSkew),
	}
	for i, item := range v.key("rps").required().list() {
		at, rate := item.pair("[[second, requests a second], ...]")
		p := Point{At: at.duration(time.Second, 0, 0), Rate: rate.number(0, 0, maxRate)}
		if i > 0 && p.At < t.RPS[i-1].At {
			item.failf("the seconds in rps must not go back")
		}
		t.RPS = append(t.RPS, p)
	}
	if len(t.RPS) < 2 || t.RPS[0].At == t.RPS[len(t.RPS)-1].At {
		v.key("rps").failf("rps needs at least two points at different seconds")
	}
	for _, item := range v.key("hot_set_moves_at_s").list() {
		t.HotSetMovesAt = append(t.HotSetMovesAt, item.duration(time.Second, 0, 0))
	}
	slices.Sort(t.HotSetMovesAt)
	if retry := v.key("retry").mapping("after_ms", "max"); retry.present() {
		t.Retry = Retry{
			After: retry.key("after_ms").required().duration(time.Millisecond, 0, 0),
			Max:   retry.key("max").required().integer(0, 0, 100),
		}
	}
	if buyers := v.key("buyers").mapping("requests", "think_s"); buyers.present() {
		t.Buyers = Buyers{
			Requests: buyers.key("requests").required().integer(1, 1, 1_000_000),
			Think:    buyers.key("think_s").duration(time.Second, 0, 0),
		}
	}
	if habit := v.key("purchase").mapping("steps", "think_s"); habit.present() {
		t.Purchase.Steps, t.Purchase.Think = habit.key("steps").required().integer(1, 1, 1000), habit.key("think_s").duration(time.Second, 0, 0)
	}
	return t
}

// eventKeys lists what each action takes beside at_s and do.
var eventKeys = map[Action][]string{
	Kill:      {"target", "count", "for_s", "disk"},
	Pause:     {"target", "count", "for_s"},
	Stop:      {"target", "count", "for_s"},
	Partition: {"target", "count", "for_s", "one_way"},
	SlowLink:  {"target", "count", "for_s", "mbit"},
	StaleHeat: {"target", "count", "for_s"},
	FillSlots: {"target", "count", "for_s"},
	Starve:    {"target", "count", "for_s", "cores"},
	Publish:   {"function", "changed", "warmed"},
	Scale:     {"function", "instances"},

	SlowHost:      {"function", "for_s", "ms"},
	FailInstances: {"function", "for_s", "count"},
}

func parseEvent(v value, s *Scenario) Event {
	e := Event{Do: oneOf(v.key("do").required(), Kill, Kill, Pause, Stop, Partition, SlowLink, StaleHeat, FillSlots, Starve, Publish, Scale, SlowHost, FailInstances)}
	v.name = "a " + string(e.Do) + " event"
	v.mapping(append([]string{"at_s", "do"}, eventKeys[e.Do]...)...)
	if e.At = v.key("at_s").required().duration(time.Second, 0, 0); e.At > s.Duration() {
		v.key("at_s").failf("at_s is after the traffic, which ends at %g s", s.Duration().Seconds())
	}
	if e.Do.IsFault() {
		parseFault(v, s.Fleet, &e)
		return e
	}
	if e.Function = v.key("function").required().text(""); s.FunctionIndex(e.Function) < 0 {
		v.key("function").failf("no function is named %q", e.Function)
	}
	if e.Do.IsTrouble() {
		parseTrouble(v, s, &e)
	}
	if e.Do == Scale {
		e.Instances = v.key("instances").required().integer(0, 0, maxInstances)
	}
	if changed := v.key("changed"); changed.present() {
		e.Changed = new(changed.number(1, 0, 1))
	}
	e.Warmed = v.key("warmed").boolean()
	return e
}

func parseTrouble(v value, s *Scenario, e *Event) {
	if at := s.FunctionIndex(e.Function); at >= 0 && s.Functions[at].Payment == 0 {
		v.key("function").failf("%s acts through the payment provider, so %s needs payment_ms", e.Do, e.Function)
	}
	if e.For = v.key("for_s").required().duration(time.Second, 0, 0.001); e.Do == SlowHost {
		e.Delay = v.key("ms").required().duration(time.Millisecond, 0, 1)
	} else {
		e.Count = v.key("count").integer(1, 1, maxInstances)
	}
}

func parseFault(v value, fleet Fleet, e *Event) {
	e.Target = oneOf(v.key("target").required(), AnyNode,
		BusiestParent, Publisher, AnyNode, AnySite, BusiestSite, Leader, Planner, Voter, MostRights, AnyInstance, All)
	most := fleet.NodeCount()
	switch e.Target {
	case AnySite, BusiestSite, Planner:
		most = len(fleet.Sites)
	case Leader:
		most = 1
	case Voter:
		most = min(most, 3)
	case AnyInstance:
		most *= fleet.InstancesPerNode
		if e.Do != Kill && e.Do != Pause {
			v.key("target").failf("an instance can only be killed or paused; %s needs a node or a site", e.Do)
		}
		if disk := v.key("disk"); disk.present() {
			disk.failf("an instance has no disk; remove disk, or kill a node")
		}
	}
	e.Count = v.key("count").integer(1, 1, most)
	e.For = v.key("for_s").duration(time.Second, 0, 0.001)
	e.OneWay = v.key("one_way").boolean()
	switch e.Do {
	case Kill:
		e.Disk = oneOf(v.key("disk"), DiskKept, DiskKept, DiskEmpty, DiskOld, DiskCorrupt)
	case Starve:
		e.Cores = v.key("cores").required().number(0, leastCores, 1024)
	case SlowLink:
		e.Mbit = v.key("mbit").required().number(0, 0.001, maxMbit)
	}
}
