package tracing

import (
	"log/slog"
	"regexp"
	"testing"
)

const caller = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-"

// newTracer is never closed, since nobody listens for its spans.
func newTracer(t testing.TB) *Tracer {
	tracer, err := New(Config{Endpoint: "http://127.0.0.1:1"}, "node", "site", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return tracer
}

func TestUnsampledRequestsAllocateNothing(t *testing.T) {
	tracer, unsampled := newTracer(t), []byte(caller+"00")
	allocations := testing.AllocsPerRun(100, func() {
		if tracer.Enter(nil, "f") != nil || tracer.Enter(unsampled, "f") != nil || tracer.Continue(unsampled, "f") != nil {
			t.Fatal("a request was sampled")
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func FuzzContinue(f *testing.F) {
	f.Add([]byte(caller + "01"))
	f.Add([]byte("00-zzf7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"))
	tracer, valid := newTracer(f), regexp.MustCompile(`^00-[0-9a-f]{32}-[0-9a-f]{16}-01$`)
	f.Fuzz(func(t *testing.T, given []byte) {
		if header := append([]byte(nil), given...); tracer.Continue(header, "f") != nil && !valid.Match(header) {
			t.Errorf("%q became %q", given, header)
		}
	})
}
