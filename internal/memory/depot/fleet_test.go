package depot

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Tests that need a process of their own run the test binary again, with the
// part that it is to play in this variable.
const partVariable = "DEPOT_TEST_PART"

// patience bounds every wait. It is no claim about speed.
const patience = 40 * time.Second

func TestMain(m *testing.M) {
	if encoded := os.Getenv(partVariable); encoded != "" {
		var p part
		err := json.Unmarshal([]byte(encoded), &p)
		if err == nil {
			err = p.play()
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

type part struct {
	Do          string // "serve", "clone", "crash", "rekey", "salvage" or "fill-disk"
	Layout      layout
	Name        string
	Dir         string
	CrashAt     string
	Manifest    []byte
	MemoryBytes int64
}

func (p part) play() error {
	switch p.Do {
	case "clone":
		return playPryingClone(p.MemoryBytes)
	case "crash":
		return saveAndCrash(p.Dir, p.CrashAt)
	case "rekey":
		_, err := Open(Config{Dir: p.Dir, Keys: []snapshot.Key{newKey, formerKey}, Hooks: crashAt(p.CrashAt)})
		return err
	case "salvage":
		return salvageAndCrash(p)
	case "fill-disk":
		return saveOnSmallDisk(p.Dir)
	}
	if _, _, err := p.Layout.open(Config{Node: p.Name, Dir: p.Dir}); err != nil {
		return err
	}
	fmt.Println("serving")
	_, err := io.Copy(io.Discard, os.Stdin) // until the test ends
	return err
}

func (p part) command(t testing.TB) *exec.Cmd {
	encoded, err := json.Marshal(p)
	check(t, err)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), partVariable+"="+string(encoded))
	return cmd
}

// A layout is what every node of a test's fleet knows.
type layout struct {
	Token string
	Model string // the link model's file; "" for plain loopback
	Addrs map[string]string
}

// open starts a depot behind real mutual TLS.
func (l layout) open(config Config) (*Depot, *transport.Transport, error) {
	credentials, err := identity.New(l.Token, config.Node)
	if err != nil {
		return nil, nil, err
	}
	config.Log = slog.New(slog.DiscardHandler)
	peerConfig := transport.Config{Listen: l.Addrs[config.Node], Credentials: credentials, Log: config.Log}
	if l.Model != "" {
		model, err := linkmodel.Open(l.Model)
		if err != nil {
			return nil, nil, err
		}
		peerConfig.Network = model.Network(config.Node)
	}
	peers, err := transport.New(peerConfig)
	if err != nil {
		return nil, nil, err
	}
	config.Dial = func(ctx context.Context, node string) (net.Conn, error) {
		return peers.Dial(ctx, node, l.Addrs[node], transport.Pages)
	}
	d, err := Open(config)
	if err != nil {
		peers.Close()
		return nil, nil, err
	}
	peers.Handle(transport.Pages, d.ServeConn)
	return d, peers, nil
}

// A fleet is a set of named nodes and one snapshot.
type fleet struct {
	layout
	t       testing.TB
	model   *linkmodel.Model
	root    string
	holders []string // what every node's search is told

	contents snapshot.Contents
	memory   []byte
	manifest snapshot.Manifest
}

// newFleet lays out nodes on modelled links. A name's first letter is its site.
func newFleet(t testing.TB, names ...string) *fleet {
	f := newPlainFleet(t, 16<<20, 0.5, names...)
	f.modelLinks(linkmodel.Spec{NodeRTT: 200 * time.Microsecond})
	return f
}

func newPlainFleet(t testing.TB, memoryBytes int, incompressible float64, names ...string) *fleet {
	f := &fleet{t: t, root: t.TempDir(), layout: layout{Token: identity.NewToken(), Addrs: map[string]string{}}}
	for _, name := range names {
		// Holding the port on one loopback address keeps it free on another.
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		t.Cleanup(func() { l.Close() })
		f.Addrs[name] = fmt.Sprintf("127.0.0.2:%d", l.Addr().(*net.TCPAddr).Port)
	}
	f.contents, f.memory = imagetest.Synthetic(1, memoryBytes, incompressible)
	return f
}

func (f *fleet) modelLinks(spec linkmodel.Spec) {
	for name, addr := range f.Addrs {
		spec.Nodes = append(spec.Nodes, linkmodel.Node{Name: name, Site: name[:1], Addr: addr})
	}
	f.Model = filepath.Join(f.root, "links")
	check(f.t, linkmodel.Create(f.Model, spec))
	var err error
	f.model, err = linkmodel.Open(f.Model)
	check(f.t, err)
}

type node struct {
	*Depot
	fleet *fleet
	stop  func()

	mu     sync.Mutex
	events []event.Event
}

func (f *fleet) start(name string, adjust ...func(*Config)) *node {
	n := &node{fleet: f}
	holders := f.holders
	config := Config{
		Node: name, Dir: filepath.Join(f.root, name),
		Holders: func(snapshot.ID) []string { return holders },
		Event: func(e event.Event) {
			n.mu.Lock()
			defer n.mu.Unlock()
			e.Time = time.Now()
			n.events = append(n.events, e)
		},
	}
	for _, change := range adjust {
		change(&config)
	}
	d, peers, err := f.open(config)
	check(f.t, err)
	n.Depot, n.stop = d, sync.OnceFunc(func() { peers.Close(); d.Close() })
	f.t.Cleanup(func() {
		n.stop()
		if f.t.Failed() {
			for _, e := range n.events {
				f.t.Logf("%s %s: %s %s %s %s %v", e.Time.Format("05.000"), name, e.Kind, e.Mode, e.Parent, e.Reason, e.Took)
			}
		}
	})
	return n
}

// publisher starts a node that has the fleet's snapshot on its disk.
func (f *fleet) publisher(name string, adjust ...func(*Config)) *node {
	n := f.start(name, adjust...)
	var err error
	f.manifest, err = n.Save(f.t.Context(), f.contents, nil)
	check(f.t, err)
	return n
}

// process is publisher in a process of its own, for the test to signal.
func (f *fleet) process(name string) *os.Process {
	f.publisher(name).stop()
	cmd := part{Do: "serve", Layout: f.layout, Name: name, Dir: filepath.Join(f.root, name)}.command(f.t)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	_, err := cmd.StdinPipe()
	check(f.t, err)
	out, err := cmd.StdoutPipe()
	check(f.t, err)
	check(f.t, cmd.Start())
	f.t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	_, err = bufio.NewReader(out).ReadString('\n')
	check(f.t, err)
	return cmd.Process
}

// slow makes a node's link take about 20 s for the snapshot.
func (f *fleet) slow(name string) { check(f.t, f.model.SetNodeRate(name, 5)) }

// from builds a feed: one argument a stripe, each a list of names.
func from(stripes ...string) source.Feed {
	var feed source.Feed
	for _, s := range stripes {
		feed.Stripes = append(feed.Stripes, strings.Fields(s))
	}
	return feed
}

// lazily adds a lazy link that makes the image startable however slow its faults
// are, so that no test depends on the machine's speed.
func lazily(feed source.Feed, parents ...string) source.Feed {
	feed.Lazy, feed.Eager = parents, true
	return feed
}

// holdBulk makes a node's bulk streams wait until the returned function is called.
func holdBulk() (adjust func(*Config), let func()) {
	gate := make(chan struct{})
	hold := func(ctx context.Context, _ string, _ <-chan struct{}) func() {
		select {
		case <-gate:
		case <-ctx.Done():
		}
		return nil
	}
	return func(c *Config) { c.Hooks.HoldStream = hold }, func() { close(gate) }
}

// patient keeps a node with a parent that is slow, or whose streams are held.
func patient(c *Config) {
	c.Hooks.HoldStream = func(context.Context, string, <-chan struct{}) func() { return nil }
}

func needLazy(t testing.TB) {
	testenv.Need(t, image.LazySupported() == nil, "userfaultfd")
}

// fetch starts a fetch and returns the image, acquired.
func (n *node) fetch(feed source.Feed) *image.Image {
	t := n.fleet.t
	t.Helper()
	check(t, n.Fetch(n.fleet.manifest, feed))
	img, release, ok := n.Acquire(n.fleet.manifest.ID())
	if !ok {
		t.Fatal("no image after Fetch")
	}
	t.Cleanup(release)
	return img
}

func (n *node) status() ImageStatus { return n.statusOf(n.fleet.manifest) }

func (n *node) eventsOf(kind event.Kind) []event.Event {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.events), func(e event.Event) bool { return e.Kind != kind })
}

// awaitEvent waits for an event about a parent. An empty reason matches any.
func (n *node) awaitEvent(kind event.Kind, parent string, reason source.Cause) (found event.Event) {
	n.fleet.t.Helper()
	eventually(n.fleet.t, fmt.Sprintf("%s %s %s", kind, parent, reason), func() bool {
		return slices.ContainsFunc(n.eventsOf(kind), func(e event.Event) bool {
			found = e
			return e.Parent == parent && (reason == "" || e.Reason == string(reason))
		})
	})
	return found
}

func (n *node) received() (total int64) {
	for _, size := range n.Stats().BytesReceived[n.fleet.manifest.ID()] {
		total += size
	}
	return total
}

func (f *fleet) awaitWhole(img *image.Image) {
	f.t.Helper()
	select {
	case <-img.Whole():
	case <-img.Lost():
		f.t.Fatalf("lost with %d chunks: %v", img.Count(), img.Err())
	case <-time.After(patience):
		f.t.Fatalf("stuck with %d of %d chunks", img.Count(), img.Manifest().Chunks())
	}
}

// awaitRight waits until an image is whole, and compares every byte of memory.
func (f *fleet) awaitRight(img *image.Image) {
	f.t.Helper()
	f.awaitWhole(img)
	got := make([]byte, len(f.memory))
	_, err := img.MemoryFile().ReadAt(got, 0)
	check(f.t, err)
	if !bytes.Equal(got, f.memory) {
		f.t.Fatal("the image differs from the snapshot")
	}
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for: %s", what)
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
