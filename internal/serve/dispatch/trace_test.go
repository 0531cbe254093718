package dispatch

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/lab/oracle"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const showHeapMB, shows = 120, 10

var showOracle = oracle.New(oracle.Settings{HeapMB: showHeapMB, Incompressible: 0.3, WorkingSet: 1.0 / shows, Lookups: 20, DataSeed: 1})

func checkoutOfShows(t *testing.T) (manifest.Function, snapshot.Contents) {
	fn, module := wasmtest.Checkout(t, showHeapMB)
	fn.Timeout, fn.Deadline, fn.Env["WORKING_SET"], fn.Env["SERVICE_MS"] = time.Minute, time.Minute, "0.1", "1"
	return fn, wasmtest.Warm(t, fn, module)
}

func poolOn(t *testing.T, img *image.Image, source Source, instances int) *Pool {
	p := New(&Node{
		Runtime: wasmtest.Runtime(), Room: NewRoom(instances), Changed: func(string) {}, Log: func(event.Event) {},
		Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
	}, source.Function.Name)
	t.Cleanup(p.Close)
	p.SetSource(source.Snapshot, &source)
	p.SetRights([]quota.Parcel{{Count: instances}})
	p.SetTarget(instances)
	return p
}

// buyInShow makes the nth checkout of a show, and has its answer judged.
func buyInShow(t *testing.T, p *Pool, show, n int) {
	size := showOracle.Offers() / shows
	asked := oracle.Request{Key: uint64(show)*size + uint64(n)%size, Quantity: 1}
	sent := exchange.Request{Head: abi.AppendRequest(nil, "POST", "/", "test", nil, asked.AppendBody(nil, 0))}
	answer, err := p.Exchange(t.Context(), 0, nil, sent, time.Now().Add(time.Minute), false)
	if err == ErrRecheck {
		return
	}
	response, _ := abi.ParseResponse(answer.Response)
	if _, wrong := showOracle.Check(asked, response.Body); err != nil || wrong != nil {
		t.Errorf("checkout %d: %v, %v", n, err, wrong)
	}
}

// The parent is full of instances that have sold another show, on huge pages.
func TestAChildWithTheLearntSetHardlyFaults(t *testing.T) {
	if err := image.LazySupported(); err != nil {
		t.Skip(err)
	}
	fn, contents := checkoutOfShows(t)
	held := imagetest.EmptyDense(t, contents, true)
	held.FeedAll()
	source := Source{Function: fn, Whole: true}
	parent := poolOn(t, held.Image, source, replaceAmong)
	for n := 0; n < 200 || parent.Status().Ready < replaceAmong; n++ {
		buyInShow(t, parent, 2, n)
	}
	if held.Image.Reads() != (image.Reads{}) {
		t.Fatal("a node with no child has been learning")
	}

	source.Feeding = true
	var buyers sync.WaitGroup
	var set snapshot.Bitmap
	var closed atomic.Bool
	for buyer := range 4 * replaceAmong {
		buyers.Go(func() {
			for n := 0; !t.Failed() && !closed.Load(); n++ {
				if reads := held.Image.Reads(); reads.Outside > 0 && reads.Outside < 0.1 && !closed.Swap(true) {
					set, _ = held.Image.WorkingSet()
				} else if n == 5000 {
					t.Errorf("the set does not close: %+v", reads)
				}
				parent.mu.Lock()
				parent.rules.Sizer = pool.Sizer{Target: replaceAmong} // however slowly this machine forks
				parent.mu.Unlock()
				parent.SetSource(source.Snapshot, &source)
				buyInShow(t, parent, 7, 331*buyer+n)
			}
		})
	}
	buyers.Wait()
	m := held.Image.Manifest()
	if set.Count() > m.Chunks()/2 {
		t.Errorf("a tenth of the offers gave a set of %d chunks of %d", set.Count(), m.Chunks())
	}

	arriving := imagetest.EmptyDense(t, contents, true)
	arriving.FeedCode()
	for i := range m.Chunks() {
		if set.Has(i) {
			arriving.Feed(i)
		}
	}
	arriving.FeedFaults()
	child := poolOn(t, arriving.Image, Source{Function: fn, Stall: time.Millisecond}, 1)
	const requests = 200
	for n := range requests {
		buyInShow(t, child, 7, 5000+n)
	}
	t.Logf("%d chunks, %d hot at the deploy, %d in the set after %d requests; %d faults", m.Chunks(), m.Hot.Count(), set.Count(), parent.Status().Executed, arriving.Image.Faults())
	if faults := arriving.Image.Faults(); faults > requests/4 {
		t.Errorf("%d requests made %d faults", requests, faults)
	}
}

func TestACloneThatStartedAheadIsReadyOnlyOnceItsPagesAreHere(t *testing.T) {
	fn, module := wasmtest.Unruly(t)
	fn.Timeout, fn.Deadline = time.Minute, time.Minute
	if err := image.LazySupported(); err != nil {
		t.Skip(err)
	}
	arriving := imagetest.Empty(t, wasmtest.Warm(t, fn, module))
	for i := range arriving.Image.Manifest().Chunks() - 1 {
		arriving.Feed(i)
	}
	source := Source{Function: fn, Stall: pool.Never}
	p := poolOn(t, arriving.Image, source, 1)
	time.Sleep(500 * time.Millisecond) // a slow machine can only make this pass
	if wait, _ := p.Outlook(); p.Status().Live != 1 || p.Status().Ready+p.Status().Capacity != 0 || wait != pool.Never {
		t.Errorf("it offers a wait of %v: %+v", wait, p.Status())
	}
	source.Stall = time.Millisecond
	p.SetSource(source.Snapshot, &source)
	arriving.FeedFaults()
	sent := exchange.Request{Head: fn.SampleRequest()}
	if _, err := p.Exchange(t.Context(), 0, nil, sent, time.Now().Add(instances.StartLimit/2), false); err != nil {
		t.Error(err)
	}
}
