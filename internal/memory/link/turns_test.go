package link

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
)

// A bystander stands for a node's other work, on a node with one processor.
type bystander struct {
	ran   atomic.Bool
	steps atomic.Int64 // of a stream
	turns atomic.Int64 // the steps before which the bystander had run again
}

func newBystander(t *testing.T) *bystander {
	b, procs := &bystander{}, runtime.GOMAXPROCS(1)
	var running sync.WaitGroup
	running.Go(func() {
		for ; t.Context().Err() == nil; runtime.Gosched() {
			b.ran.Store(true)
		}
	})
	t.Cleanup(func() { running.Wait(); runtime.GOMAXPROCS(procs) })
	return b
}

func (b *bystander) step() {
	if b.steps.Add(1); b.ran.Swap(false) {
		b.turns.Add(1)
	}
}

func (b *bystander) mustHaveHadTurns(t *testing.T) {
	if turns, steps := b.turns.Load(), b.steps.Load(); turns <= steps/2 {
		t.Errorf("other work got %d turns in %d chunks", turns, steps)
	}
}

// watchedSink and watchedStock take a step with each chunk, and call last after the last.
type watchedSink struct {
	*bystander
	chunks int
	last   func()
}

func (s watchedSink) Bitmap() snapshot.Bitmap { return snapshot.NewBitmap(s.chunks) }

func (s watchedSink) Add(snapshot.Chunk) error {
	if s.step(); s.steps.Load() == int64(s.chunks) {
		s.last()
	}
	return nil
}

type watchedStock struct {
	Stock
	sink watchedSink
}

func (s watchedStock) WithChunk(i int, use func(seal, payload []byte) error) error {
	defer s.sink.Add(snapshot.Chunk{})
	return s.Stock.WithChunk(i, use)
}

// neverBlocking has all of script ready to be read, takes any write at once, and ends with ctx.
func neverBlocking(ctx context.Context, script []byte) net.Conn {
	silence, end := io.Pipe()
	context.AfterFunc(ctx, func() { end.Close() })
	return scripted{Reader: io.MultiReader(bytes.NewReader(script), silence)}
}

func TestBulkStreamsGiveWayBetweenChunks(t *testing.T) {
	contents, _ := imagetest.Synthetic(1, 8<<20, 0.5)
	parent := imagetest.Empty(t, contents)
	parent.FeedAll()
	manifest := parent.Image.Manifest()

	t.Run("the child", func(t *testing.T) {
		script := appendFrame(nil, frameAccept)
		for i := range manifest.Chunks() {
			script = appendFrame(script, frameChunk, sealed(t, parent, i))
		}
		ctx, cancel := context.WithCancel(t.Context())
		sink := watchedSink{newBystander(t), manifest.Chunks(), cancel}
		client := &Client{Dial: func(context.Context, string, bool) (net.Conn, error) { return neverBlocking(ctx, script), nil }}
		client.NewFetch(manifest, source.Feed{Stripes: [][]string{{"parent"}}}, sink).Run(ctx)
		sink.mustHaveHadTurns(t)
	})
	t.Run("the parent", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		sink := watchedSink{newBystander(t), manifest.Chunks(), cancel}
		server := &Server{Find: func(snapshot.ID) (Stock, func(error)) {
			return watchedStock{FromImage(parent.Image), sink}, func(error) {}
		}}
		script := hello{role: source.Bulk}.marshal()
		for i := range manifest.Chunks() {
			script = appendWant(script, i, 1)
		}
		server.Serve(neverBlocking(ctx, script), "child")
		sink.mustHaveHadTurns(t)
	})
}
