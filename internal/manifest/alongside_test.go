package manifest

import (
	"net/http"
	"testing"

	"github.com/forktree/forktree/internal/abi"
)

func TestSplitTakesTheLowestBoundOnBodiesThatWasSet(t *testing.T) {
	unbounded, large, small := New("shop"), New("shop"), New("shop")
	large.MaxBodyBytes, small.MaxBodyBytes = 4<<20, 2<<20
	for _, c := range [][3]Function{{unbounded, large, large}, {large, unbounded, large}, {small, large, small}, {large, small, small}} {
		if got := c[0].Alongside(c[1]); got.MaxBodyBytes != c[2].MaxBodyBytes || !got.LimitsBodies() {
			t.Errorf("%d beside %d gives %d", c[0].MaxBodyBytes, c[1].MaxBodyBytes, got.MaxBodyBytes)
		}
	}
}

func TestServersSampleIsSentOrRefused(t *testing.T) {
	fn := New("shop")
	fn.Runtime, fn.Sample.Path = RuntimeProcess, "/search?q=red shoes"
	if sent, err := abi.ParseRequest(fn.SampleRequest()); err != nil || sent.URI != "/search?q=red%20shoes" || fn.CheckSamples() != nil {
		t.Errorf("the sample asks for %q: %v", sent.URI, err)
	}
	if fn.Sample.Header = (http.Header{"X-Note": {"two\nlines"}}); fn.CheckSamples() == nil {
		t.Error("a header that HTTP cannot carry passes")
	}
}
