package catalog

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/peer/transport"
)

// This file runs clusters for the tests: each voter is a process, with etcd as
// its child, and the clients are nodes inside the test.

const (
	nodeEnv = "CATALOG_TEST_NODE"
	forever = 90 * time.Second // only ever reached by a failing test
)

type nodeConfig struct {
	Name, Addr, Dir, Token, Links string
	PeersFile                     string
	Voters                        map[string]string
	Join                          []string
	Recover, HasData              bool
	AcceptLoss                    string
}

func TestMain(m *testing.M) {
	if text := os.Getenv(nodeEnv); text != "" {
		fmt.Println("stopped:", runNodeProcess(text))
		return
	}
	os.Exit(m.Run())
}

func runNodeProcess(text string) error {
	var config nodeConfig
	if err := json.Unmarshal([]byte(text), &config); err != nil {
		return err
	}
	c, _, err := config.open(context.Background(), slog.New(slog.NewTextHandler(os.Stdout, nil)))
	if err != nil {
		return err
	}
	fmt.Println("open")
	for leads := false; c.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if leads != c.IsLeader() {
			leads = !leads
			fmt.Println("leads", leads)
		}
	}
	return c.Err()
}

func (n nodeConfig) open(ctx context.Context, log *slog.Logger) (*Catalog, *transport.Transport, error) {
	credentials, err := identity.New(n.Token, n.Name)
	if err != nil {
		return nil, nil, err
	}
	config := transport.Config{Listen: n.Addr, Credentials: credentials}
	if n.Links != "" {
		links, err := linkmodel.Open(n.Links)
		if err != nil {
			return nil, nil, err
		}
		config.Network = links.Network(n.Name)
	}
	peers, err := transport.New(config)
	if err != nil {
		return nil, nil, err
	}
	c, err := Open(ctx, Config{
		Self: Member{Name: n.Name, Site: "site", PeerAddr: peers.Addr()},
		Dir:  n.Dir, PeersFile: n.PeersFile, Transport: peers, Voters: n.Voters, Join: n.Join, Recover: n.Recover, Log: log,
		HasData: n.HasData, AcceptLoss: n.AcceptLoss,
	})
	if err != nil {
		peers.Close()
	}
	return c, peers, err
}

type cluster struct {
	t      testing.TB
	token  string
	addrs  map[string]string
	voters []*process
	path   string
	links  *linkmodel.Model
}

// newCluster prepares voters v0, v1... and addresses for the named clients, each
// in a site of its own. It starts nothing.
func newCluster(t testing.TB, voters int, rtt time.Duration, clients ...string) *cluster {
	dir := t.TempDir()
	c := &cluster{t: t, token: identity.NewToken(), addrs: map[string]string{}, path: filepath.Join(dir, "links")}
	voterAddrs := map[string]string{}
	for i := range voters {
		name := fmt.Sprint("v", i)
		c.addrs[name] = freeAddr(t)
		voterAddrs[name] = c.addrs[name]
		// Deeper than the longest path of a unix socket.
		config := nodeConfig{Name: name, Addr: c.addrs[name], Dir: filepath.Join(dir, strings.Repeat("d", 110), name), Token: c.token, Links: c.path, Voters: voterAddrs}
		c.voters = append(c.voters, &process{t: t, config: config})
		t.Cleanup(c.voters[i].kill)
	}
	for _, name := range clients {
		c.addrs[name] = freeAddr(t)
	}
	spec := linkmodel.Spec{SiteRTT: func(a, b string) time.Duration { return rtt }}
	for name, addr := range c.addrs {
		spec.Nodes = append(spec.Nodes, linkmodel.Node{Name: name, Site: name, Addr: addr})
	}
	must(t, linkmodel.Create(c.path, spec))
	var err error
	c.links, err = linkmodel.Open(c.path)
	must(t, err)
	return c
}

// freeAddr uses a loopback address of its own, so that nothing takes the port
// while its node is down.
func freeAddr(t testing.TB) string {
	for {
		l, err := net.Listen("tcp", fmt.Sprintf("127.77.%d.%d:0", rand.N(256), 1+rand.N(254)))
		must(t, err)
		l.Close()
		if _, taken := usedPorts.LoadOrStore(l.Addr().(*net.TCPAddr).Port, true); !taken {
			return l.Addr().String()
		}
	}
}

// The link model tells nodes apart by port.
var usedPorts sync.Map

func (c *cluster) start() *cluster {
	c.t.Helper()
	for _, p := range c.voters {
		if p.cmd == nil {
			p.start()
		}
	}
	for _, p := range c.voters {
		p.await("open")
		// An operator has only the node's word that the next voter may be restarted.
		if said := p.output(); !strings.Contains(said, "starting etcd") && !strings.Contains(said, "do not restart another voter") {
			c.t.Errorf("%s opened before its voter had recovered, and gave no warning", p.config.Name)
		}
		p.await("starting etcd")
	}
	return c
}

func (c *cluster) killAll() {
	for _, p := range c.voters {
		p.signal(syscall.SIGKILL)
	}
	for _, p := range c.voters {
		p.kill()
	}
}

func (c *cluster) leader() (leader *process) {
	c.t.Helper()
	eventually(c.t, "a leader", func() bool {
		for _, p := range c.voters {
			if out := p.output(); p.cmd != nil && strings.LastIndex(out, "leads true") > strings.LastIndex(out, "leads false") {
				leader = p
			}
		}
		return leader != nil
	})
	return leader
}

func (c *cluster) cut(name string, oneWay bool) (heal func()) {
	id, err := c.links.Partition([]string{name}, oneWay)
	must(c.t, err)
	return func() { c.links.Heal(id) }
}

type client struct {
	*Catalog
	peers *transport.Transport
}

func (c client) stop() {
	c.Close()
	c.peers.Close()
}

// tryJoin opens a node that knows only addresses, by default the voters'.
func (c *cluster) tryJoin(name string, join ...string) (client, error) {
	config := nodeConfig{Name: name, Addr: "127.0.0.1:0", Token: c.token, Join: join}
	if addr, modelled := c.addrs[name]; modelled {
		config.Addr, config.Links = addr, c.path
	}
	for _, p := range c.voters {
		if len(join) == 0 {
			config.Join = append(config.Join, p.config.Addr)
		}
	}
	catalog, peers, err := config.open(patient(c.t), slog.New(slog.DiscardHandler))
	if err == nil {
		c.t.Cleanup(client{catalog, peers}.stop)
	}
	return client{catalog, peers}, err
}

func (c *cluster) join(name string, join ...string) client {
	c.t.Helper()
	node, err := c.tryJoin(name, join...)
	must(c.t, err)
	return node
}

// A process is a voter's node.
type process struct {
	t      testing.TB
	config nodeConfig
	cmd    *exec.Cmd // nil while it is down
	ended  chan struct{}

	mu    sync.Mutex
	lines strings.Builder // of this run
}

func (p *process) start() {
	p.lines.Reset()
	cmd := exec.Command("/proc/self/exe")
	cmd.Env = append(os.Environ(), nodeEnv+"="+encode(p.config))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	out, err := cmd.StdoutPipe()
	must(p.t, err)
	cmd.Stderr = cmd.Stdout
	must(p.t, cmd.Start())
	p.cmd, p.ended = cmd, make(chan struct{})
	go func() {
		defer close(p.ended)
		for scanner := bufio.NewScanner(out); scanner.Scan(); {
			if _, isTest := p.t.(*testing.T); isTest {
				p.t.Log(p.config.Name, scanner.Text())
			}
			if strings.Contains(scanner.Text(), "DATA RACE") {
				p.t.Error("a data race in", p.config.Name)
			}
			p.mu.Lock()
			p.lines.WriteString("\n" + scanner.Text())
			p.mu.Unlock()
		}
	}()
}

func (p *process) output() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lines.String()
}

func (p *process) isOpen() bool { return strings.Contains(p.output(), "\nopen") }

func (p *process) await(text string) {
	p.t.Helper()
	if text == "open" {
		text = "\nopen"
	}
	eventually(p.t, fmt.Sprintf("%s to say %q", p.config.Name, text), func() bool { return strings.Contains(p.output(), text) })
}

func (p *process) signal(signal syscall.Signal) {
	if p.cmd != nil {
		syscall.Kill(-p.cmd.Process.Pid, signal)
	}
}

func (p *process) kill() {
	if p.cmd == nil {
		return
	}
	p.signal(syscall.SIGKILL)
	<-p.ended
	p.cmd.Wait()
	p.cmd = nil
	// The child is gone when it has let go of the folder.
	if dir, err := os.Open(filepath.Join(p.config.Dir, "etcd")); err == nil {
		syscall.Flock(int(dir.Fd()), syscall.LOCK_EX)
		dir.Close()
	}
}

// A disk is a folder's files, by path.
type disk map[string][]byte

func (p *process) saveDisk() disk {
	files := disk{}
	filepath.WalkDir(p.config.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.HasSuffix(path, ".tmp") {
			files[path], _ = os.ReadFile(path) // a live voter may have removed it
		}
		return nil
	})
	return files
}

func (p *process) restoreDisk(files disk) {
	must(p.t, os.RemoveAll(p.config.Dir))
	for path, content := range files {
		must(p.t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(p.t, os.WriteFile(path, content, 0o600))
	}
}

// corrupt flips a bit in every hundred bytes of the files whose names end so.
func (p *process) corrupt(suffix string) {
	files := p.saveDisk()
	for path, content := range files {
		for i := 200; i < len(content) && strings.HasSuffix(path, suffix); i += 100 {
			content[i] ^= 4
		}
	}
	p.restoreDisk(files)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func patient(t testing.TB) context.Context { return within(t, forever) }

func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(forever); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

var twoNodes = []string{"a", "b"}

func spec(quota int) manifest.Function {
	fn := manifest.New("f")
	fn.Quota = quota
	return fn
}

// newSnapshot returns a manifest unlike any other.
func newSnapshot() snapshot.Manifest {
	return snapshot.Manifest{Runtime: "wasm", CodeBytes: 1, MemoryBytes: snapshot.ChunkSize, State: []byte(newID())}
}

// Publish gives a snapshot all the traffic, whatever has been fenced.
func (c client) Publish(ctx context.Context, spec manifest.Function, m snapshot.Manifest, storedOn []string) (Function, error) {
	return c.PublishSince(ctx, math.MaxInt64, spec, m, storedOn, Rollout{Since: math.MaxInt64})
}

func (c client) publish(t testing.TB, quota int) Function {
	t.Helper()
	f, err := c.Publish(patient(t), spec(quota), newSnapshot(), twoNodes)
	must(t, err)
	return f
}

// generation reads the function's generation from the store.
func (c client) generation(t testing.TB) int64 {
	t.Helper()
	r, err := c.read(patient(t), functionKey("f"))
	must(t, err)
	f, _ := r.function("f")
	return f.Generation
}

func (c client) parcels() (ids []string, total int) {
	for _, parcel := range c.View().Parcels {
		ids, total = append(ids, parcel.ID), total+parcel.Count
	}
	return ids, total
}
