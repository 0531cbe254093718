package fleet

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/fault"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// lookPatience is how long a fault waits for word from the nodes of a site.
const lookPatience = 200 * time.Millisecond

func unsupported(e scenario.Event) bool {
	return e.Do == scenario.SlowLink || e.Do == scenario.Stop || e.Do.IsTrouble() || e.DamagesDisk() ||
		e.Target == scenario.AnyInstance || e.Target == scenario.Publisher || e.Target == scenario.Voter || e.Target == scenario.MostRights ||
		e.Do == scenario.Partition && dependsOnState(e.Target)
}

// dependsOnState is false of the targets that every machine can work out alike
// from the scenario's seed.
func dependsOnState(t scenario.Target) bool {
	return t == scenario.BusiestParent || t == scenario.Leader || t == scenario.Planner
}

// strike carries out this machine's part of one event.
func (m *machine) strike(ctx context.Context, index int, e scenario.Event) {
	if e.Do == scenario.Partition {
		m.partition(ctx, index, e)
		return
	}
	if !m.isVictim(ctx, index, e) {
		return
	}
	m.lifecycle.Lock()
	began := time.Now()
	mend, err := m.hit(e)
	if err != nil {
		m.lifecycle.Unlock()
		m.note("%s at %v missed: %v", e.Do, e.At, err)
		return
	}
	over := m.struck(index, e, began)
	m.lifecycle.Unlock()
	if e.For > 0 && m.until(ctx, e.At+e.For) {
		m.lifecycle.Lock()
		defer m.lifecycle.Unlock()
		if err := mend(); err != nil {
			m.note("%s at %v could not be ended: %v", e.Do, e.At, err)
		}
		over()
	}
}

func (m *machine) hit(e scenario.Event) (mend func() error, err error) {
	raise := func(count *atomic.Int32) func() error {
		count.Add(1)
		return func() error { count.Add(-1); return nil }
	}
	switch e.Do {
	case scenario.Kill:
		return func() error { return m.process.revive(true) }, m.process.signal(syscall.SIGKILL)
	case scenario.Pause:
		return func() error { return m.process.revive(false) }, m.process.signal(syscall.SIGSTOP)
	case scenario.Starve:
		return m.ration.Limit(e.Cores)
	case scenario.StaleHeat:
		return raise(&m.switches.StaleHeat), nil
	}
	return raise(&m.switches.FillSlots), nil
}

// struck records that an event hit this machine's node.
func (m *machine) struck(index int, e scenario.Event, began time.Time) (over func()) {
	m.update(func(s *Summary) { s.Hits = append(s.Hits, Hit{Event: index, AtS: report.Seconds(began.Sub(m.zero))}) })
	return m.checker.Struck(check.Fault{Kind: check.FaultKind(e.Do), Nodes: []string{m.summary.Node}, Began: began})
}

// isVictim returns when the event is due.
func (m *machine) isVictim(ctx context.Context, index int, e scenario.Event) bool {
	self := m.Layout.Nodes[m.Node]
	switch {
	case !dependsOnState(e.Target):
		return slices.ContainsFunc(m.drawVictims(index, e), func(v fault.Victim) bool { return slices.Contains(v.Nodes, self.Name) }) && m.until(ctx, e.At)
	case e.Target == scenario.BusiestParent:
		return m.isBusiestParent(ctx, e)
	case !m.until(ctx, e.At):
		return false
	}
	status := m.askStatus(ctx)
	if e.Target == scenario.Leader {
		return status.GetLeadsEtcd()
	}
	return self.SiteIndex < e.Count && status.GetPlanner() == self.Name
}

func (m *machine) drawVictims(index int, e scenario.Event) []fault.Victim {
	var all fault.Fleet
	for site := range m.Scenario.Fleet.Sites {
		all.Sites = append(all.Sites, scenario.SiteName(site))
	}
	for _, n := range m.Layout.Nodes {
		all.Nodes = append(all.Nodes, fault.Node{Name: n.Name, Site: n.Site})
	}
	victims, _ := fault.Choose(all, e.Target, e.Count, m.Scenario.EventRand(index))
	return victims
}

// isBusiestParent ranks the nodes of this site alone, since asking a whole
// fleet would take longer than the ramp. The victims are dealt out over the
// sites, the busiest first. Two machines may see the ranks differently, so the
// report says whom the event really hit.
func (m *machine) isBusiestParent(ctx context.Context, e scenario.Event) bool {
	self, sites := m.Layout.Nodes[m.Node], len(m.Scenario.Fleet.Sites)
	count := fault.DealtTo(self.SiteIndex, sites, e.Count)
	if count <= 0 {
		return false
	}
	var neighbours []*client.Node
	for _, node := range m.Layout.site(m.Node) {
		neighbours = append(neighbours, m.nodeClient(node))
	}
	look(ctx, neighbours, askPatience) // opens the connections ahead of time
	if !m.until(ctx, e.At) || m.askStatus(ctx).GetDepot().GetChildren() == 0 {
		return false
	}
	victims, _ := fault.Choose(look(ctx, neighbours, lookPatience), e.Target, count, nil)
	return slices.ContainsFunc(victims, func(v fault.Victim) bool { return v.Name == self.Name })
}

func look(ctx context.Context, nodes []*client.Node, patience time.Duration) (seen fault.Fleet) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	statuses := make([]*apiv1.NodeStatusResponse, len(nodes))
	var all sync.WaitGroup
	for i, n := range nodes {
		all.Go(func() { statuses[i], _ = n.NodeStatus(ctx, &apiv1.NodeStatusRequest{}) })
	}
	all.Wait()
	for _, status := range statuses {
		if status.GetDepot().GetChildren() == 0 {
			continue
		}
		n := fault.Node{Name: status.Name, Site: status.Site, Children: int(status.Depot.Children)}
		for _, t := range status.Depot.Traffic {
			n.BytesSent += t.SentBytes
		}
		seen.Nodes = append(seen.Nodes, n)
	}
	return seen
}

// partition has each side send its packets for the other into its own loopback
// device, where they vanish without an error. It needs ip(8) and the right to
// change routes. One way, only the victims' packets are lost.
func (m *machine) partition(ctx context.Context, index int, e scenario.Event) {
	sideOf := map[string]string{}
	for _, v := range m.drawVictims(index, e) {
		for _, node := range v.Nodes {
			sideOf[node] = v.Name
		}
	}
	side := sideOf[m.summary.Node]
	if side == "" && e.OneWay {
		return
	}
	var far []string
	for i, n := range m.Layout.Nodes {
		if sideOf[n.Name] == side {
			continue
		}
		addr, err := net.ResolveIPAddr("ip", m.Layout.machine(i))
		if err != nil || addr.IP.IsLoopback() || m.Layout.machine(i) == m.Layout.machine(m.Node) {
			m.note("the partition at %v missed: %s is no other machine", e.At, m.Layout.Hosts[i])
			return
		}
		far = append(far, addr.String())
	}
	if !m.until(ctx, e.At) {
		return
	}
	began, over := time.Now(), func() {}
	if err := changeRoutes("replace", far); err != nil {
		m.note("the partition at %v missed: %v", e.At, err)
	} else if side != "" {
		over = m.struck(index, e, began)
	}
	healed := e.For > 0 && m.until(ctx, e.At+e.For)
	if !healed {
		<-ctx.Done()
	}
	if !m.Layout.firstOnMachine(m.Node) {
		far = nil
	}
	if err := changeRoutes("del", far); err != nil {
		m.note("the partition at %v could not be ended: %v", e.At, err)
	} else if healed {
		over()
	}
}

func changeRoutes(verb string, addresses []string) error {
	var batch strings.Builder
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		fmt.Fprintf(&batch, "route %s %s dev lo\n", verb, address)
	}
	cmd := exec.Command("ip", "-force", "-batch", "-")
	cmd.Stdin = strings.NewReader(batch.String())
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip route %s: %w: %.100s", verb, err, output)
	}
	return nil
}
