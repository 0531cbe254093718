package publish

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/catalog/catalogtest"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A fleet is publishers in one process, with a real catalog, real depots and
// real transfers. Their calls to each other are direct, since package api
// imports this one; test/e2e covers the rest.
type fleet map[string]*member

type member struct {
	*Publisher
	addr   string
	frozen atomic.Bool  // calls to it hang
	calls  atomic.Int64 // from other members

	onStep, onDiskStep func(label string)
}

// newFleet takes names whose first letter is the site. The first embeds etcd.
func newFleet(t *testing.T, names ...string) fleet {
	var members []catalog.Member
	for _, name := range names {
		members = append(members, catalog.Member{Name: name, Site: name[:1]})
	}
	f, quiet := fleet{}, slog.New(slog.DiscardHandler)
	for _, node := range catalogtest.Start(t, members...) {
		m := &member{addr: node.Self.PeerAddr, onStep: func(string) {}, onDiskStep: func(string) {}}
		d, err := depot.Open(depot.Config{
			Node: node.Self.Name, Dir: t.TempDir(), Log: quiet,
			Hooks:   depot.Hooks{AtStep: func(label string) { m.onDiskStep(label) }},
			Holders: func(snapshot.ID) []string { return names },
			Dial: func(ctx context.Context, name string) (net.Conn, error) {
				return node.Transport.Dial(ctx, name, f[name].addr, transport.Pages)
			},
		})
		must(t, err)
		t.Cleanup(func() { d.Close() })
		node.Transport.Handle(transport.Pages, d.ServeConn)
		m.Publisher = New(Config{
			Name: node.Self.Name, Catalog: node.Catalog, Depot: d, Peers: f, Events: &event.Log{}, Log: quiet,
			Step: func(label string) { m.onStep(label) },
		})
		m.timing.tick, m.timing.probe, m.timing.unreachable = 10*time.Millisecond, 50*time.Millisecond, 200*time.Millisecond
		f[node.Self.Name] = m
	}
	return f
}

func (f fleet) reach(ctx context.Context, node string) error {
	f[node].calls.Add(1)
	if f[node].frozen.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return nil
}

func (f fleet) Store(ctx context.Context, node string, m snapshot.Manifest, sources []string) error {
	return errors.Join(f[node].Store(ctx, m, sources), f.reach(ctx, node))
}

func (f fleet) HasCopy(ctx context.Context, node string, id snapshot.ID) (bool, error) {
	err := f.reach(ctx, node)
	return err == nil && f[node].HasCopy(id), err
}

func (f fleet) Progress(_ context.Context, node, _ string, id snapshot.ID) (progress takeover.Progress, _ error) {
	if f[node].config.Depot.Peek(id) != nil {
		progress.Arrived = 1
	}
	return progress, nil
}

func (f fleet) Unfit(ctx context.Context, node string, m snapshot.Manifest) (string, error) {
	return f[node].unfit(ctx, node, m)
}

func (f fleet) ReplicaReads(ctx context.Context, node, function string) (map[string]manifest.HostReads, error) {
	return f[node].ReplicaReads(function), f.reach(ctx, node)
}

func (f fleet) TryHere(ctx context.Context, node, function string, revision int64) (Trial, error) {
	return f[node].TryHere(ctx, function, revision), nil
}

func (f fleet) Inventory(ctx context.Context, node string) ([]snapshot.ID, error) {
	if err := f.reach(ctx, node); err != nil {
		return nil, err
	}
	return f[node].Inventory(), nil
}

func (f fleet) holders(m snapshot.Manifest) (names []string) {
	for name, node := range f {
		if _, err := snapshot.VerifyFile(node.config.Depot.Path(m.ID())); err == nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (m *member) save(t *testing.T) snapshot.Manifest {
	heap := make([]byte, 5*snapshot.ChunkSize)
	rand.Read(heap)
	contents := snapshot.Contents{Runtime: manifest.RuntimeWasm, Memory: io.NewSectionReader(bytes.NewReader(heap), 0, int64(len(heap)))}
	saved, err := m.config.Depot.Save(t.Context(), contents, nil)
	must(t, err)
	return saved
}

func (m *member) publishSaved(t *testing.T, saved snapshot.Manifest) (catalog.Function, error) {
	return m.publish(t.Context(), manifest.NewCloned("shop"), captured{snapshot: saved}, catalog.Rollout{}, nil)
}

func (m *member) deploy(t *testing.T) catalog.Function {
	published, err := m.publishSaved(t, m.save(t))
	must(t, err)
	return published
}

func (m *member) run(t *testing.T) {
	done := make(chan struct{})
	go func() { defer close(done); m.Run(t.Context()) }()
	t.Cleanup(func() { <-done })
}

// collectNow collects as if the grace period had passed for every file.
func (m *member) collectNow(t *testing.T) {
	m.shelf.unwanted(nil, 0)
	m.timing.grace = 0
	must(t, m.collect(t.Context()))
}

func (m *member) awaitListed(t *testing.T, want ...string) {
	t.Helper()
	eventually(t, func() error {
		if got := m.config.Catalog.View().Functions["shop"].Stored; !slices.Equal(got, want) {
			return fmt.Errorf("listed on %v; want %v", got, want)
		}
		return nil
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); check() != nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	must(t, check())
}

func TestSecondCopyPrefersAnotherSite(t *testing.T) {
	f := newFleet(t, "a1", "a2", "b1")
	expect := func(want ...string) {
		t.Helper()
		if got := f["a1"].deploy(t); !slices.Equal(got.Stored, want) {
			t.Errorf("listed on %v; want %v", got.Stored, want)
		}
	}
	expect("a1", "b1")
	f["b1"].onStep = func(string) { f["b1"].frozen.Store(true) }
	expect("a1", "a2") // b1 freezes during the transfer
	expect("a1", "a2") // and stays so

	f["a2"].frozen.Store(true)
	_, err := f["a1"].publishSaved(t, f["a1"].save(t))
	if err == nil || !strings.Contains(err.Error(), "a2: ") || !strings.Contains(err.Error(), "b1: ") {
		t.Errorf("err = %v; want one that names both nodes", err)
	}
	if got := f["a1"].config.Catalog.View().Functions["shop"].Generation; got != 3 {
		t.Errorf("generation = %d after a failed deploy; want 3", got)
	}
}

func TestDeployThatSleptThroughACollectionIsFenced(t *testing.T) {
	for _, collector := range []string{"a1", "b1"} {
		f := newFleet(t, "a1", "b1")
		saved := f["a1"].save(t)
		f["a1"].onStep = func(label string) {
			if label == StepReplicated {
				f[collector].collectNow(t)
			}
		}
		if _, err := f["a1"].publishSaved(t, saved); !errors.Is(err, catalog.ErrFenced) {
			t.Fatalf("publishing with copies on %v: %v; want ErrFenced", f.holders(saved), err)
		}
		if functions := f["a1"].config.Catalog.View().Functions; len(functions) > 0 {
			t.Errorf("published %v", functions)
		}
	}
}

// A large image on a slow link takes longer than the grace period.
func TestCopyIsNotCollectedWhileItsDeploySendsIt(t *testing.T) {
	f := newPatientFleet(t, "a1", "b1")
	saved := f["a1"].save(t)
	f["b1"].onStep = func(label string) {
		if label == StepAsked {
			f["a1"].timing.grace = 0
			if err := f["a1"].collect(t.Context()); err != nil {
				t.Error(err)
			}
		}
	}
	if _, err := f["a1"].publishSaved(t, saved); err != nil || len(f.holders(saved)) != 2 {
		t.Errorf("stored on %v: %v", f.holders(saved), err)
	}
}

func TestCollectionKeepsTheLastFewSnapshots(t *testing.T) {
	f := newFleet(t, "a1", "b1")
	var history []snapshot.Manifest
	for range catalog.SparesKept + 3 {
		history = append(history, f["a1"].deploy(t).Snapshot)
	}
	leftover := f["a1"].save(t)
	must(t, f["a1"].collect(t.Context()))
	if len(f.holders(leftover)) != 1 || len(f.holders(history[0])) != 2 {
		t.Error("copies were collected within the grace period")
	}
	f["a1"].collectNow(t)
	if !slices.Equal(f.holders(history[0]), []string{"b1"}) || f.holders(leftover) != nil {
		t.Error("a1 kept the oldest snapshot, or the leftover")
	}
	for _, m := range history[1:] {
		if got := f.holders(m); len(got) != 2 {
			t.Errorf("a recent snapshot is only on %v", got)
		}
	}
}

func TestBothCopiesAreRebuiltFromMemory(t *testing.T) {
	f := newFleet(t, "a1", "a2", "b1")
	m := f["a1"].deploy(t).Snapshot
	f["a2"].load(t, m)
	for _, name := range []string{"a1", "b1"} {
		must(t, os.Truncate(f[name].config.Depot.Path(m.ID()), snapshot.ChunkSize))
		f[name].run(t)
	}
	eventually(t, func() error {
		if got := f.holders(m); !slices.Equal(got, []string{"a1", "b1"}) {
			return fmt.Errorf("stored on %v", got)
		}
		return nil
	})
}

func TestHolderStepsInWhenBothListedNodesAreLost(t *testing.T) {
	f := newFleet(t, "a1", "a2", "a3", "b1")
	m := f["a1"].deploy(t).Snapshot
	f["a2"].load(t, m)
	f["a1"].frozen.Store(true)
	f["b1"].frozen.Store(true)
	f["a2"].run(t)
	f["a2"].awaitListed(t, "a2", "a3")
	if got := f.holders(m); len(got) != 4 {
		t.Errorf("stored on %v", got)
	}
}

func TestHolderWithoutEtcdStillReplacesALostCopy(t *testing.T) {
	f := newFleet(t, "a1", "a2", "a3", "b1")
	m := f["a1"].deploy(t).Snapshot
	f["a1"].timing.catalog = time.Nanosecond
	f["b1"].frozen.Store(true)
	f["a1"].run(t)
	eventually(t, func() error {
		if got := f.holders(m); len(got) < 3 {
			return fmt.Errorf("stored on %v", got)
		}
		return nil
	})
	time.Sleep(20 * f["a1"].timing.tick)
	if got := f.holders(m); len(got) != 3 {
		t.Errorf("stored on %v, where one more copy is enough", got)
	}
}

func TestManifestThatLaterRevisionsWouldNotFitBesideIsRefused(t *testing.T) {
	fn := manifest.NewCloned("shop")
	fn.Sample.Body = strings.Repeat("x", 600_000)
	_, err := newFleet(t, "a1")["a1"].Deploy(t.Context(), fn, nil, catalog.Rollout{}, nil)
	if err == nil || !strings.Contains(err.Error(), "smaller sample") {
		t.Errorf("got %v", err)
	}
}

func TestRemovedNodeIsReplacedWithoutWaiting(t *testing.T) {
	f := newFleet(t, "a1", "a2", "b1")
	f["a1"].deploy(t)
	f["a1"].timing.unreachable = time.Hour
	f["a1"].run(t)
	must(t, f["a1"].config.Catalog.RemoveNode(t.Context(), catalog.Command{}, "b1"))
	f["a1"].awaitListed(t, "a1", "a2")
}

// load brings a snapshot into the node's memory, as a fork would.
func (m *member) load(t *testing.T, manifest snapshot.Manifest) {
	must(t, m.config.Depot.Fetch(manifest, source.Feed{Stripes: [][]string{{"a1"}}}))
	image, release, ok := m.config.Depot.Acquire(manifest.ID())
	if !ok {
		t.Fatal("the image is gone")
	}
	defer release()
	select {
	case <-image.Whole():
	case <-image.Lost():
		t.Fatal(image.Err())
	}
}
