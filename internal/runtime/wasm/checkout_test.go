package wasm_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/lab/oracle"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// checkedOrder makes one checkout, and has the oracle judge the answer.
func checkedOrder(fn manifest.Function, instance runtime.Instance, key uint64) (orderID string, err error) {
	request := oracle.Request{Key: key, Quantity: 2}
	answer, err := instance.Invoke(context.Background(), nil, abi.AppendRequest(nil, "POST", "/", "test", nil, request.AppendBody(nil, 100)))
	if err != nil {
		return "", err
	}
	response, err := abi.ParseResponse(answer)
	if err != nil {
		return "", err
	}
	verdict, err := oracle.New(oracle.Settings{
		HeapMB:         value(strconv.Atoi(fn.Env["HEAP_MB"])),
		Incompressible: value(strconv.ParseFloat(fn.Env["INCOMPRESSIBLE"], 64)),
		WorkingSet:     value(strconv.ParseFloat(cmp.Or(fn.Env["WORKING_SET"], "1"), 64)),
		Lookups:        value(strconv.Atoi(fn.Env["LOOKUPS"])),
		DataSeed:       value(strconv.ParseUint(fn.Env["DATA_SEED"], 10, 64)),
	}).Check(request, response.Body)
	return verdict.OrderID, err
}

func buy(t *testing.T, fn manifest.Function, instance runtime.Instance, key uint64) {
	t.Helper()
	if _, err := checkedOrder(fn, instance, key); err != nil {
		t.Fatal(err)
	}
}

func TestCloneAnswersAsItsParentOverTheWholeHeap(t *testing.T) {
	fn, module := wasmtest.Checkout(t, 600)
	fn.Timeout = patience
	var parents string
	contents, closer, err := wasm.WarmAndVisit(wasmtest.Runtime(), fn, module, func(parent runtime.Instance, _ time.Duration) {
		parents = get(t, parent, "/checksum")
	})
	if err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	clone := subject{fn, imagetest.New(t, contents)}.clone(t)
	for key := range uint64(1000) {
		buy(t, fn, clone, key)
	}
	if clones := get(t, clone, "/checksum"); clones != parents {
		t.Errorf("the parent said %s and the clone %s", parents, clones)
	}
}

func TestCheckoutStaysInTheShowOfItsKey(t *testing.T) {
	fn, module := wasmtest.Checkout(t, 16)
	fn.Timeout, fn.Env["WORKING_SET"] = patience, "0.3" // the last show is a short one
	clone := newSubject(t, fn, module).clone(t)
	for key := uint64(0); key < 10_000; key += 47 {
		buy(t, fn, clone, key)
	}
}

func TestAThousandClonesMakeNoEqualOrderIDs(t *testing.T) {
	fn, module := wasmtest.Checkout(t, 16)
	fn.Timeout = patience
	s := newSubject(t, fn, module)
	var seen sync.Map
	var group errgroup.Group
	group.SetLimit(4)
	for range 1000 {
		group.Go(func() error {
			clone, err := wasmtest.Runtime().Clone(t.Context(), s.spec())
			if err != nil {
				return err
			}
			defer end(clone)
			id, err := checkedOrder(fn, clone, 1)
			if _, repeated := seen.LoadOrStore(id, true); repeated && err == nil {
				return fmt.Errorf("two orders got the id %s", id)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

// Benchmarks are only as honest as the heap that they move.
func TestCheckoutHeapIsWhatItsSettingsSay(t *testing.T) {
	encoder := value(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression)))
	for share, heapMB := range map[float64]float64{0: 200, 0.3: 200, 0.9: 600} {
		fn, module := wasmtest.Checkout(t, int(heapMB))
		fn.Env["INCOMPRESSIBLE"] = fmt.Sprint(share)
		contents := wasmtest.Warm(t, fn, module)
		var state wire.State // the module lies after linear memory
		must(json.Unmarshal(contents.State, &state))
		var raw, packed float64
		chunk := make([]byte, snapshot.ChunkSize)
		for offset := int64(0); offset < state.MemoryBytes; offset += snapshot.ChunkSize {
			value(contents.Memory.ReadAt(chunk, offset))
			raw, packed = raw+float64(len(chunk)), packed+float64(len(encoder.EncodeAll(chunk, nil)))
		}
		sizeMB := float64(state.MemoryBytes >> 20)
		packedMB, leastMB := sizeMB*packed/raw, heapMB*(share+(1-share)/4)
		t.Logf("INCOMPRESSIBLE=%v: %.0f MiB, and %.0f MiB after zstd", share, sizeMB, packedMB)
		if sizeMB < heapMB || sizeMB > heapMB*1.06 || packedMB < leastMB {
			t.Errorf("want about %.0f MiB, and at least %.0f MiB after zstd", heapMB, leastMB)
		}
		if chunks := state.MemoryBytes / snapshot.ChunkSize; len(contents.Hot) == 0 || int64(len(contents.Hot)) > chunks/10 {
			t.Errorf("%d of %d chunks are called hot", len(contents.Hot), chunks)
		}
	}
}
