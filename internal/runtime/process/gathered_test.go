package process_test

import (
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// A collector that looks at one page in each block of the heap, some time after a clone's start.
const sweeper = `
heap = mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE)
for at in range(0, len(heap), PAGE):
    heap[at:at + 4] = at.to_bytes(4, "big")
BLOCK = 256 << 10
def sweep(step=BLOCK):
    return all(heap[at:at + 4] == at.to_bytes(4, "big") for at in range(0, len(heap), step))
served = 0
def get(self, serve=Handler.do_GET):
    global served
    served = 0 if os.path.exists(os.environ["FORKTREE_WARMUP"]) else served + 1
    if served == 10: sweep()
    serve(self)
Handler.do_GET = get`

func TestLonePagesCostALazyCloneNoChunkEach(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		const blocks = 256
		fn, artifact := processtest.Unruly(t)
		fn.Env["BEFORE"], fn.WarmupRequests, fn.CopyMemory = sweeper, 30, strings.HasSuffix(t.Name(), "/"+copying)
		s := warm(t, fn, artifact)
		lazy, _ := s.lazy()
		in := s.clone(lazy.Image)
		before := lazy.Image.Faults()
		expect(t, in, "answer = sweep()", "True")
		if faults := lazy.Image.Faults() - before; faults > blocks/4 {
			t.Errorf("a sweep of %d blocks needed %d chunks", blocks, faults)
		}
		// A copy is a page like any other: its neighbours are right, and so are a write to it and its removal.
		expect(t, in, "answer = sweep(PAGE)", "True")
		lazy.FeedAll()
		expect(t, in, `heap[BLOCK] = 9; heap.madvise(mmap.MADV_DONTNEED, 2 * BLOCK, PAGE); answer = heap[BLOCK], any(heap[2 * BLOCK:][:PAGE])`, "(9, False)")

		traced := must(s.Clone(t.Context(), runtime.CloneSpec{ID: "traced", Function: s.fn, Image: s.whole(), Trace: true}))
		expect(t, traced, "answer = sweep()", "True")
		if touched := traced.(runtime.Tracer).Touched().Count(); touched > blocks/2 {
			t.Errorf("a traced clone shows %d chunks", touched)
		}
	})
}
