package process_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/forktree/forktree/internal/lab/oracle"
	"github.com/forktree/forktree/internal/memory/diskcache"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// BenchmarkHotChunks times a clone's first answers on a node that has all of a server's image in memory, only the
// chunks that an earlier clone touched, or none. The rest is in a disk cache that gives 1,000 MB/s.
func BenchmarkHotChunks(b *testing.B) {
	for _, name := range checkouts {
		for _, heapMB := range []int{16, 400} {
			b.Run(fmt.Sprint(name, "-", heapMB), func(b *testing.B) {
				fn, _ := processtest.AsShipped(b, name)
				fn.Env["SERVICE_MS"], fn.Env["HEAP_MB"] = "0", fmt.Sprint(heapMB)
				fn, bundle := asImage(b, name, fn)
				s := warm(b, fn, bundle)
				s.grow = func(int64) bool { return true }
				compareTiers(b, s)
			})
		}
	}
}

func buyAny(b *testing.B, in runtime.Instance, times int) {
	for range times {
		ask(b, in, request("POST", "/", string(oracle.Request{Key: rand.Uint64(), Quantity: 2}.AppendBody(nil, 0))))
	}
}

func compareTiers(b *testing.B, s *subject) {
	traced, stop := s.lazy()
	in := s.clone(traced.Image)
	buyAny(b, in, 2000)
	kill(in)
	stop()
	m, hot, cache := traced.Image.Manifest(), traced.Image.Bitmap(), cacheOf(b, traced.Sealed)
	b.ReportMetric(float64(m.Chunks())/16, "MB")
	b.ReportMetric(float64(hot.Count())/16, "hot-MB")

	empty := func() *image.Image {
		img := imagetest.EmptyDense(b, s.contents, false).Image
		img.MakeHugePages()
		return img
	}
	onlyHot := func() *image.Image {
		feeder := imagetest.Empty(b, s.contents)
		for i := range m.Chunks() {
			if hot.Has(i) {
				feeder.Feed(i)
			}
		}
		return feeder.Image
	}
	took := map[string]time.Duration{}
	const rounds = 5
	for range rounds {
		for name, prepare := range map[string]func() *image.Image{"whole": s.onStandby, "hot": onlyHot, "lazy": empty, "full": empty} {
			img := prepare()
			img.DropPayloads()
			s.Runtime.(runtime.Readier).Ready(img)
			time.Sleep(300 * time.Millisecond)
			began, load := time.Now(), cache.Load(b.Context(), img, true)
			if name == "full" {
				<-img.Whole()
			}
			in := s.clone(img)
			buyAny(b, in, 1)
			took[name+"-1st"] += time.Since(began)
			buyAny(b, in, 199)
			took[name+"-200th"] += time.Since(began)
			<-load.Ended()
			kill(in)
			img.Close()
		}
	}
	for name, sum := range took {
		b.ReportMetric(sum.Seconds()*1000/rounds, "ms/"+name)
	}
}

func cacheOf(b *testing.B, sealed *snapshot.Sealed) *diskcache.Cache {
	limiter := rate.NewLimiter(1e9, 5e6)
	cache := diskcache.New(diskcache.Config{
		Dir: b.TempDir(), Limit: 2 << 30, Keys: []snapshot.Key{{1}}, Changed: func() {}, Log: slog.Default(),
		WrapReads: func(disk io.ReaderAt) io.ReaderAt { return limitedDisk{disk, limiter} },
	})
	go cache.Run(b.Context())
	for cache.Status().Limit == 0 {
		time.Sleep(time.Millisecond)
	}
	m := sealed.Manifest()
	finish, err := cache.Prepare(b.Context(), m, nil)
	if err == nil {
		err = finish(func(ctx context.Context, w *diskcache.Writer) error {
			return sealed.Each(ctx, func(chunk []byte) error {
				c, err := m.Open(chunk)
				if err != nil {
					return err
				}
				return w.Add(c)
			})
		})
	}
	if err != nil {
		b.Fatal(err)
	}
	return cache
}

type limitedDisk struct {
	disk    io.ReaderAt
	limiter *rate.Limiter
}

func (d limitedDisk) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(d.limiter.ReserveN(time.Now(), len(p)).Delay())
	return d.disk.ReadAt(p, offset)
}
