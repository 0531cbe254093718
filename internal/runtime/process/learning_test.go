package process_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

func TestATracedCloneDoesNotFaultOnWhatIsKnownToBeRead(t *testing.T) {
	const heapChunks = 64 << 20 / snapshot.ChunkSize
	s := warmUnruly(t, sweeper)
	img := s.whole()
	all := snapshot.NewBitmap(img.Manifest().Chunks())
	for i := range img.Manifest().Chunks() {
		all.Set(i)
	}
	img.AddToWorkingSet(all)
	traced := must(s.Clone(t.Context(), runtime.CloneSpec{ID: "traced", Function: s.fn, Image: img, Trace: true}))
	expect(t, traced, "answer = sweep(PAGE)", "True")
	if touched := traced.(runtime.Tracer).Touched().Count(); touched > heapChunks/2 {
		t.Errorf("it faulted on %d chunks", touched)
	}
}

// BenchmarkLearning has four traced clones of a checkout sell one show, until their requests seldom leave the set that they
// have shown. With "told" the image hears of that set as it grows, as it does on a node.
func BenchmarkLearning(b *testing.B) {
	for _, name := range checkouts {
		b.Run(name, func(b *testing.B) {
			fn, _ := processtest.AsShipped(b, name)
			fn.Env["WORKING_SET"] = "0.1"
			fn, artifact := asImage(b, name, fn)
			s := warm(b, fn, artifact)
			for round := range 3 {
				for _, way := range []string{"untold", "told"} {
					b.Run(fmt.Sprint(way, round), func(b *testing.B) {
						for b.Loop() {
							img := s.onStandby()
							learnAShow(b, s, img, way == "told")
							img.Close()
						}
					})
				}
			}
		})
	}
}

func learnAShow(b *testing.B, s *subject, img *image.Image, told bool) {
	const firstKey, keys = 140_000, 20_000 // within one show of either checkout
	clones := make([]runtime.Instance, 4)
	spec := runtime.CloneSpec{ID: "traced", Function: s.fn, Image: img, Trace: true, Grow: func(int64) bool { return true }}
	var selling sync.WaitGroup
	for i := range clones {
		selling.Go(func() { clones[i] = must(s.Clone(b.Context(), spec)) })
	}
	selling.Wait()
	defer kill(clones...)
	var over atomic.Bool
	unseen := make([]atomic.Int64, len(clones))
	for i, in := range clones {
		selling.Go(func() {
			for ; !over.Load(); unseen[i].Add(1) {
				ask(b, in, request("POST", "/", fmt.Sprintf(`{"key":%d,"quantity":1}`, firstKey+rand.N(keys))))
			}
		})
	}
	m := img.Manifest()
	learner, set := workset.NewLearner(m.Chunks(), m.Hot.Has, m.Hot.Has), snapshot.NewBitmap(m.Chunks())
	began, answers, faulted := time.Now(), 0, make([]int, len(clones))
	for i := 0; learner.Outside() == 0 || learner.Outside() > 1; i = (i + 1) % len(clones) {
		time.Sleep(5 * time.Millisecond)
		requests, touched := int(unseen[i].Swap(0)), clones[i].(runtime.Tracer).Touched()
		if touched == nil {
			break
		}
		answers, faulted[i] = answers+requests, touched.Count()
		if learner.Observe(touched.Has, requests, set.Set); told {
			img.AddToWorkingSet(set)
		}
	}
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms-to-learn")
	over.Store(true)
	selling.Wait()
	b.ReportMetric(float64(answers), "answers")
	b.ReportMetric(float64(faulted[0]+faulted[1]+faulted[2]+faulted[3]), "faults")
	b.ReportMetric(float64(set.Count()), "chunks")
	b.ReportMetric(learner.Outside(), "outside")
}
