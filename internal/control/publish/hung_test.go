package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/poll"
)

// hungDisks has some nodes answer probes, and store nothing until they wake.
type hungDisks struct {
	fleet
	wake map[string]<-chan struct{}
}

func (h hungDisks) Store(ctx context.Context, node string, m snapshot.Manifest, sources []string) error {
	if wake, hung := h.wake[node]; hung {
		select {
		case <-wake:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return h.fleet.Store(ctx, node, m, sources)
}

// newPatientFleet's first node takes no other for dead, however crowded the machine is.
func newPatientFleet(t *testing.T, names ...string) fleet {
	f := newFleet(t, names...)
	timing := &f[names[0]].timing
	timing.probe, timing.unreachable, timing.idle = time.Minute, time.Hour, 200*time.Millisecond
	return f
}

func TestNodesWhoseDisksHangHoldUpNoDeploy(t *testing.T) {
	f := newPatientFleet(t, "a1", "a2", "b1", "b2")
	m := f["a1"]
	m.config.Peers = hungDisks{f, map[string]<-chan struct{}{"b1": nil, "b2": nil}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	published, err := m.publish(ctx, manifest.NewCloned("shop"), captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
	must(t, err)
	if want := []string{"a1", "a2"}; !slices.Equal(published.Stored, want) || !slices.Equal(f.holders(published.Snapshot), want) {
		t.Errorf("listed on %v, and stored on %v; want %v", published.Stored, f.holders(published.Snapshot), want)
	}
}

func TestNodeWhoseDiskHangsHoldsUpNoRepair(t *testing.T) {
	f := newPatientFleet(t, "a1", "a2", "b1")
	f["a1"].deploy(t)
	f["a1"].config.Peers = hungDisks{f, map[string]<-chan struct{}{"b1": nil}}
	f["a1"].timing.lacking = time.Second
	must(t, f["b1"].config.Depot.Remove(f["b1"].config.Depot.Stored()[0]))
	f["a1"].run(t)
	f["a1"].awaitListed(t, "a1", "a2")
}

func TestNodeWhoseDiskIsOnlySlowStillStoresTheCopy(t *testing.T) {
	f := newPatientFleet(t, "a1", "a2", "b1")
	wake := make(chan struct{})
	f["a1"].config.Peers = hungDisks{f, map[string]<-chan struct{}{"b1": wake, "a2": nil}}
	stored, err := f["a1"].storeTwice(t.Context(), f["a1"].save(t), func(_ context.Context, node string) {
		if node == "a2" {
			close(wake)
		}
	})
	if want := []string{"a1", "b1"}; err != nil || !slices.Equal(stored, want) {
		t.Errorf("stored on %v, %v; want %v", stored, err, want)
	}
}

func TestMoveToADiskThatHangsHoldsUpNoRepair(t *testing.T) {
	f := newPatientFleet(t, "a1", "a2", "a3", "b1")
	m := f["a1"]
	m.config.Peers = hungDisks{f, map[string]<-chan struct{}{"b1": nil}}
	m.timing.lacking = time.Second
	published := m.deploy(t)
	m.run(t)
	time.Sleep(500 * time.Millisecond) // for the move to the other site to begin
	must(t, f[published.Stored[1]].config.Depot.Remove(published.Snapshot.ID()))
	eventually(t, func() error {
		if got := f.holders(published.Snapshot); len(got) < 2 {
			return fmt.Errorf("stored on %v", got)
		}
		return nil
	})
}

// The node that stores the base is asked first, and is sent the patch ahead.
func TestNodeWhoseDiskHangsHoldsUpNoRefresh(t *testing.T) {
	f := newPatientFleet(t, "a1", "a2", "b1")
	m := f["a1"]
	base := m.deploy(t).Snapshot.ID()
	m.config.Peers = hungDisks{f, map[string]<-chan struct{}{"b1": nil}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	rollout := catalog.Rollout{Base: base, Patch: &catalog.Patch{Base: base, Manifest: m.save(t).Marshal()}}
	published, err := m.publish(ctx, manifest.NewCloned("shop"), captured{snapshot: m.save(t), patch: rollout.Patch}, rollout, nil)
	if want := []string{"a1", "a2"}; err != nil || !slices.Equal(published.Stored, want) {
		t.Errorf("listed on %v, %v; want %v", published.Stored, err, want)
	}
}

func TestDeployFailsOnceEveryOtherDiskHasLongHung(t *testing.T) {
	f := newPatientFleet(t, "a1", "a2", "b1")
	m := f["a1"]
	m.config.Peers, m.timing.hung = hungDisks{f, map[string]<-chan struct{}{"a2": nil, "b1": nil}}, 300*time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := m.storeTwice(ctx, m.save(t), nil); !errors.Is(err, errDiskHangs) {
		t.Errorf("storing ended with %v", err)
	}
}

func TestDeployFailsOnceItsOwnDiskHasLongHung(t *testing.T) {
	m := newPatientFleet(t, "a1", "b1")["a1"]
	thaw, closed := make(chan struct{}), make(chan struct{})
	hung, err := depot.Open(depot.Config{Node: "a1", Dir: t.TempDir(), Log: m.config.Log, Hooks: depot.Hooks{AtStep: func(string) { <-thaw }}})
	must(t, err)
	defer hung.Close()
	m.config.Depot, m.probeDisk, m.timing.hung = hung, func() { <-thaw }, 500*time.Millisecond
	_, err = m.capture(t.Context(), manifest.NewCloned("shop"), catalog.Rollout{}, nil, func(runtime.Progress) (snapshot.Contents, io.Closer, error) {
		return snapshot.Contents{Runtime: manifest.RuntimeWasm, State: []byte("state")}, closesChannel(closed), nil
	})
	if !errors.Is(err, errDiskHangs) || poll.Closed(closed) {
		t.Errorf("the capture ended with %v, and must leave open what is still being written", err)
	}
	close(thaw)
	<-closed
}

type closesChannel chan struct{}

func (c closesChannel) Close() error { close(c); return nil }
