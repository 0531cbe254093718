package depot

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// BenchmarkRescue times an orphan from its parent's death or freeze until
// another holder has accepted it, or until the image is lost. It must be within
// 100 ms of a crash and 300 ms of a freeze.
func BenchmarkRescue(b *testing.B) {
	for _, c := range []struct {
		name          string
		signal        syscall.Signal
		parent, spare string // the child is in site a, and sites are 60 ms apart
		sources       string
		outcome       event.Kind
	}{
		{"crash-near", syscall.SIGKILL, "a1", "a2", "a1 a2", event.Rescued},
		{"crash-far", syscall.SIGKILL, "b1", "c1", "b1 c1", event.Rescued},
		{"crash-near-search", syscall.SIGKILL, "a1", "a2", "a1", event.Rescued},
		{"freeze-near", syscall.SIGSTOP, "a1", "a2", "a1 a2", event.Rescued},
		{"freeze-far", syscall.SIGSTOP, "b1", "c1", "b1 c1", event.Rescued},
		{"crash-no-holder", syscall.SIGKILL, "a1", "", "a1", event.ImageLost},
	} {
		b.Run(c.name, func(b *testing.B) {
			var took []time.Duration
			for b.Loop() {
				f := newPlainFleet(b, 32<<20, 1, "a1", "a2", "a3", "b1", "c1")
				f.modelLinks(linkmodel.Spec{
					NodeRTT: 200 * time.Microsecond,
					SiteRTT: func(_, _ string) time.Duration { return 60 * time.Millisecond },
				})
				f.holders = []string{c.parent, c.spare}
				parent := f.process(c.parent)
				check(b, f.model.SetNodeRate(c.parent, 400))
				if c.spare != "" {
					f.publisher(c.spare)
				}
				child := f.start("a3")
				img := child.fetch(from(c.sources))
				eventually(b, "half the image", func() bool { return img.Count() > f.manifest.Chunks()/2 })

				began := time.Now()
				check(b, parent.Signal(c.signal))
				eventually(b, "the outcome", func() bool { return len(child.eventsOf(c.outcome)) > 0 })
				took = append(took, child.eventsOf(c.outcome)[0].Time.Sub(began))
				child.stop()
			}
			slices.Sort(took)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
		})
	}
}
