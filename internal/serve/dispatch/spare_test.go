package dispatch

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const restoreTime, exitTime = 50 * time.Millisecond, 20 * time.Millisecond

// A freezer is a node whose runtime only counts processes, and complains of any beyond its room or a function's rights.
type freezer struct {
	runtime.Runtime
	t    rapid.TB
	node *Node
	room int

	mu                sync.Mutex
	processes, rights map[string]int
	all               int
}

type frozenProcess struct {
	runtime.Instance
	spec runtime.CloneSpec
	kill func()
	gone chan struct{}
}

func (frozenProcess) Invoke(context.Context, []byte, []byte) ([]byte, error) { return nil, nil }

func (frozenProcess) Retiring() <-chan struct{} { return nil }
func (frozenProcess) CutOff() string            { return "" }
func (frozenProcess) PID() int                  { return 0 }
func (p frozenProcess) Stop()                   { p.kill() }
func (p frozenProcess) Kill()                   { p.kill() }
func (p frozenProcess) Gone() <-chan struct{}   { return p.gone }

func (f *freezer) count(function string, change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.processes[function] += change
	f.all += change
	if f.all > f.room || f.processes[function] > f.rights[function] {
		f.t.Errorf("processes %v, with rights %v and room for %d", f.processes, f.rights, f.room)
	}
}

func (f *freezer) Clone(_ context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	f.count(spec.Function.Name, 1)
	p := frozenProcess{spec: spec, gone: make(chan struct{})}
	p.kill = sync.OnceFunc(func() {
		time.AfterFunc(exitTime, func() { f.count(spec.Function.Name, -1); close(p.gone) })
	})
	time.Sleep(restoreTime)
	if spec.Hold != nil {
		if err := spec.Hold(p.gone); err != nil {
			p.kill()
			<-p.gone
			return nil, err
		}
	}
	return p, nil
}

func (f *freezer) Start(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	return f.Clone(ctx, spec)
}

func smallImage(t *testing.T) *image.Image {
	contents, _ := imagetest.Synthetic(1, snapshot.ChunkSize, 0)
	return imagetest.New(t, contents)
}

func newFreezer(t rapid.TB, img *image.Image, room int) *freezer {
	f := &freezer{t: t, room: room, processes: map[string]int{}, rights: map[string]int{}}
	f.node = &Node{
		Runtime: f, Room: NewRoom(room), Automatic: true, Spares: true, Changed: func(string) {}, Log: func(event.Event) {}, Now: time.Now,
		Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
	}
	f.node.FreeMemory.Store(1 << 40)
	return f
}

// serverSource has the snapshot's number as its port, so that a process shows which it came from.
func serverSource(function string, id byte) *Source {
	fn := manifest.NewCloned(function)
	fn.Port = int(id)
	return &Source{Function: fn, Snapshot: snapshot.ID{id}, Whole: true, CostlyForks: true}
}

func (f *freezer) setRights(p *Pool, rights int) {
	f.mu.Lock()
	f.rights[p.function] = rights
	f.mu.Unlock()
	f.count(p.function, 0)
	p.SetRights([]quota.Parcel{{Count: rights}})
}

// serving returns a pool that has come to rest with one instance.
func (f *freezer) serving(source *Source, rights int) *Pool {
	p := New(f.node, source.Function.Name)
	p.SetSource(source.Snapshot, source)
	f.setRights(p, rights)
	p.SetTarget(1)
	time.Sleep(time.Second)
	return p
}

func expectCounts(t *testing.T, when string, p *Pool, ready, spares int) {
	t.Helper()
	synctest.Wait()
	if s := p.Status(); s.Ready != ready || s.Spares != spares {
		t.Errorf("%s there are %d ready and %d spare, want %d and %d", when, s.Ready, s.Spares, ready, spares)
	}
}

func TestSpareIsTheNextInstance(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		p := newFreezer(t, img, 8).serving(serverSource("shop", 1), 8)
		defer p.Shutdown()
		expectCounts(t, "at rest", p, 1, 1)
		for want := 2; want <= 4; want++ {
			p.SetTarget(want)
			expectCounts(t, "with no time for a restore", p, want, 1)
			time.Sleep(2 * restoreTime)
		}
		time.Sleep(time.Second)
		p.SetTarget(4)
		time.Sleep(2 * exitTime)
		expectCounts(t, "once a large pool has stopped growing", p, 4, 0)
	})
}

func TestIdleHolderKeepsASpareOnlyWhileTheFunctionRunsAndPinsNoImage(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFreezer(t, img, 8)
		var pins atomic.Int64
		f.node.Acquire = func(snapshot.ID) (*image.Image, func(), bool) {
			pins.Add(1)
			return img, func() { pins.Add(-1) }, true
		}
		p := New(f.node, "shop")
		defer p.Shutdown()
		f.setRights(p, 1)
		p.SetSource(snapshot.ID{1}, serverSource("shop", 1))
		for i, step := range []struct {
			inFleet, ready, spares int
		}{{0, 0, 0}, {1, 0, 1}, {0, 0, 0}, {1, 0, 1}, {1, 1, 0}} {
			p.SetFleet(plan.Outlook{FleetReady: step.inFleet})
			p.SetTarget(step.ready)
			time.Sleep(time.Second)
			expectCounts(t, fmt.Sprint("after step ", i), p, step.ready, step.spares)
			if pins.Load() != int64(step.ready) {
				t.Errorf("after step %d the image has %d pins", i, pins.Load())
			}
		}
		if took := p.Status().StartTime; took < restoreTime/2 {
			t.Errorf("it expects a fork that finds no spare to take %v", took)
		}
	})
}

func TestSpareGivesWay(t *testing.T) {
	img := smallImage(t)
	for name, need := range map[string]func(*testing.T, *freezer, *Pool){
		"for room": func(t *testing.T, f *freezer, _ *Pool) {
			other := f.serving(serverSource("other", 2), 2)
			t.Cleanup(other.Shutdown)
			expectCounts(t, "of the other function", other, 1, 0)
		},
		"for its right": func(t *testing.T, _ *freezer, p *Pool) {
			if _, ok := p.BeginGift(map[string]int{"peer": 1}, false); !ok || p.Covered() {
				t.Error("the right must be set aside, and stay while the spare does")
			}
			time.Sleep(2 * exitTime)
			if !p.Covered() {
				t.Error("the right is never free")
			}
		},
		"for memory": func(_ *testing.T, f *freezer, p *Pool) {
			f.node.FreeMemory.Store(0)
			p.SetTarget(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFreezer(t, img, 2)
				p := f.serving(serverSource("shop", 1), 2)
				t.Cleanup(p.Shutdown)
				expectCounts(t, "at first", p, 1, 1)
				need(t, f, p)
				time.Sleep(time.Second)
				expectCounts(t, "afterwards", p, 1, 0)
			})
		})
	}
}

func TestSpareOfAnExpiredSnapshotIsNotWoken(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		source := serverSource("shop", 1)
		source.Function.Start.At, source.Function.Clone.MaxAge = time.Now(), time.Hour
		p := newFreezer(t, img, 2).serving(source, 2)
		defer p.Shutdown()
		expectCounts(t, "at first", p, 1, 1)
		time.Sleep(2 * time.Hour)
		p.SetTarget(2)
		time.Sleep(time.Second)
		expectCounts(t, "past max_age", p, 2, 0)
		if in := instanceOf(p.rules.All()[1]); in.Mode != event.ModeCold || in.process.(frozenProcess).spec.Hold != nil {
			t.Errorf("the new instance is %+v", in.info())
		}
	})
}

func TestSparesStayWithinRightsAndRoomAndRunTheirOwnRevision(t *testing.T) {
	img := smallImage(t)
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			f := newFreezer(t, img, 5)
			pools := []*Pool{f.serving(serverSource("a", 0), 3), f.serving(serverSource("b", 0), 3), f.serving(serverSource("c", 0), 3)}
			for _, p := range pools {
				defer p.Shutdown()
			}
			for range 60 {
				p, n := pools[rapid.IntRange(0, 2).Draw(t, "pool")], rapid.IntRange(0, 3).Draw(t, "number")
				switch rapid.IntRange(0, 3).Draw(t, "step") {
				case 0:
					p.SetTarget(n)
				case 1:
					source := serverSource(p.function, byte(n))
					p.SetSource(source.Snapshot, source)
				case 2:
					if _, ok := p.BeginGift(map[string]int{"peer": 1}, false); ok {
						for !p.Covered() {
							time.Sleep(time.Millisecond)
						}
						f.setRights(p, 2)
						p.EndGift()
						f.setRights(p, 3)
					}
				default:
					time.Sleep([]time.Duration{0, exitTime / 2, restoreTime, 10 * time.Second}[n])
				}
				synctest.Wait()
				p.mu.Lock()
				for in := range p.instances {
					if process, started := in.process.(frozenProcess); started && process.spec.Function.Port != int(in.snapshot[0]) {
						t.Errorf("an instance of snapshot %d runs %d", in.snapshot[0], process.spec.Function.Port)
					}
				}
				p.mu.Unlock()
			}
		})
	})
}
