package process_test

import (
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// BenchmarkImageAgainstFolder times one server's clones to their first answers, in turn
// from a folder and from an image. A node's first clone also pays for reading the files.
func BenchmarkImageAgainstFolder(b *testing.B) {
	const before = "import asyncio, decimal, json, sqlite3, ssl"
	fn, artifact := processtest.Unruly(b)
	fn.Env["BEFORE"] = before
	imageFn, bundle := unrulyImage(b, v1.Config{}, before)
	subjects := map[string]*subject{"folder": warm(b, fn, artifact), "image": warm(b, imageFn, bundle)}
	took := map[string]time.Duration{}
	timeClone := func(name string, s *subject, img *image.Image) {
		began := time.Now()
		in := s.clone(img)
		ask(b, in, s.fn.SampleRequest())
		took[name] += time.Since(began)
		in.Kill()
		<-in.Gone()
	}
	for b.Loop() {
		for name, s := range subjects {
			img := s.whole()
			timeClone(name+"-first", s, img)
			timeClone(name+"-later", s, img)
			img.Close()
		}
	}
	for name, sum := range took {
		b.ReportMetric(sum.Seconds()*1000/float64(b.N), "ms/"+name)
	}
}
