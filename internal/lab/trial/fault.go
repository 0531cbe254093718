package trial

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// Struck tells the checker of a fault that is about to hit. Call over when it has ended.
func (tr *Trial) Struck(kind check.FaultKind, nodes ...string) (over func()) {
	return tr.checker.Struck(check.Fault{Kind: kind, Nodes: nodes, Began: time.Now()})
}

// Kill crashes the nodes together. restart returns once they are ready again.
func (tr *Trial) Kill(names ...string) (restart func()) {
	tr.t.Helper()
	over := tr.Struck(check.Kill, names...)
	var nodes []*local.Node
	for _, name := range names {
		nodes = append(nodes, tr.Node(name))
		tr.must(syscall.Kill(-tr.Node(name).PID(), syscall.SIGKILL))
	}
	for _, n := range nodes {
		tr.must(n.Kill())
	}
	return func() {
		tr.t.Helper()
		over()
		clustertest.Restart(tr.t, nodes...)
	}
}

// ChangeJoinToken crashes every node, and restarts them with a new token and the former one. It can be called once.
func (tr *Trial) ChangeJoinToken() {
	tr.t.Helper()
	restart, former := tr.Kill(tr.Names()...), filepath.Join(tr.t.TempDir(), "former")
	tr.watcher.stop()
	tr.must(os.WriteFile(former, []byte(tr.JoinToken()), 0o600))
	tr.must(tr.SetJoinToken(identity.NewToken()))
	for _, n := range tr.Nodes {
		n.Args = append([]string{"--former-token-file=" + former}, n.Args...)
	}
	tr.checker.NewKey(tr.StorageKey())
	tr.watcher.start()
	restart()
}

func (tr *Trial) powerOff(name string) error {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.poweredOff[name] = append(tr.poweredOff[name], tr.Struck(check.Kill, name))
	return tr.Node(name).Kill()
}

// PoweredOff names the nodes that the fencing command was run on, and that have not had PowerOn since.
func (tr *Trial) PoweredOff() []string {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return slices.Sorted(maps.Keys(tr.poweredOff))
}

// PowerOn starts a node that was fenced, and returns once it is ready.
func (tr *Trial) PowerOn(name string) {
	tr.t.Helper()
	tr.mu.Lock()
	for _, over := range tr.poweredOff[name] {
		over()
	}
	delete(tr.poweredOff, name)
	tr.mu.Unlock()
	clustertest.Restart(tr.t, tr.Node(name))
}

// Pause freezes a node and its instances.
func (tr *Trial) Pause(name string) (resume func()) {
	tr.t.Helper()
	over := tr.Struck(check.Pause, name)
	tr.must(tr.Node(name).Pause())
	return func() {
		tr.must(tr.Node(name).Resume())
		over()
	}
}

// Partition cuts the nodes off from the others, on modelled links. With oneWay
// they still hear the others.
func (tr *Trial) Partition(oneWay bool, names ...string) (heal func()) {
	tr.t.Helper()
	over := tr.Struck(check.Partition, names...)
	id, err := tr.Links.Partition(names, oneWay)
	tr.must(err)
	return func() {
		tr.Links.Heal(id)
		over()
	}
}

// CutApart cuts the links between two sites, and no others.
func (tr *Trial) CutApart(one, other string) (heal func()) {
	tr.t.Helper()
	return tr.CutNodesApart(tr.Names(one), tr.Names(other))
}

// CutNodesApart is CutApart for two groups of nodes.
func (tr *Trial) CutNodesApart(one, other []string) (heal func()) {
	tr.t.Helper()
	ends := slices.Concat(one, other)
	over := tr.Struck(check.Partition, ends...)
	spared := slices.DeleteFunc(tr.Names(), func(name string) bool { return slices.Contains(ends, name) })
	id, err := tr.Links.Partition(one, false, spared...)
	tr.must(err)
	return func() {
		tr.Links.Heal(id)
		over()
	}
}

// Names returns the nodes of the given sites, or of all.
func (tr *Trial) Names(sites ...string) (names []string) {
	for _, n := range tr.Nodes {
		if len(sites) == 0 || slices.Contains(sites, n.Site) {
			names = append(names, n.Name)
		}
	}
	return names
}
