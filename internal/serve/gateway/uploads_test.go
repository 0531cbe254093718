package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
)

// beginUpload sends the first chunk to a function that the gateway takes for a server, as under a split of its traffic.
func (s shop) beginUpload(t *testing.T) caller {
	spec := *s.front.spec.Load()
	spec.Runtime = manifest.RuntimeProcess
	s.front.SetSpec(spec)
	return call(t, s.Server, "POST /function/f/upload HTTP/1.1\r\nHost: shop\r\nTransfer-Encoding: chunked\r\n\r\n3\r\ntwo\r\n")
}

func TestQueuedUploadWhoseClientHangsUpNeverRuns(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, s shop) {
		call(t, s.Server, getOf("/first"))
		defer s.next(t, "/first").answer()
		c := s.beginUpload(t)
		await(t, "it is queued", func() bool { return s.pool.Status().Queued == 1 })
		fmt.Fprint(c, "6\r\n seats\r\n", "8000\r\n", strings.Repeat(" ", 0x8000), "\r\n0\r\n\r\n")
		c.CloseWrite()
		c.expect(t, "POST", hungUp.status, `"may_have_run":false`)
	})
}

func TestUploadThatIsTriedAgainIsWhole(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, s shop) {
		call(t, s.Server, getOf("/first"))
		first := s.next(t, "/first")
		c := s.beginUpload(t)
		await(t, "it is queued", func() bool { return s.pool.Status().Queued == 1 })
		fmt.Fprint(c, "6\r\n seats\r\n0\r\n\r\n")
		first.answer()
		s.next(t, "/upload").finish <- func() error { return runtime.ErrOccupied }
		again := s.next(t, "/upload")
		if string(again.request.Body) != "two seats" {
			t.Errorf("the second try had %q", again.request.Body)
		}
		again.answer()
		c.expect(t, "POST", http.StatusOK, "/upload")
	})
}

func TestClientThatAcceptsTrailersGetsAnH2CServersAnswerInChunks(t *testing.T) {
	v := newStreamShop(t, false, Options{}).visitor(t, 1, false)
	spec := *v.front.spec.Load()
	spec.Protocol = manifest.ProtocolH2C
	v.front.SetSpec(spec)
	if got := v.post(t, "/feed?length=2", nil, func(r *http.Request) { r.Header.Set("TE", "trailers") }); len(got.TransferEncoding) == 0 {
		t.Errorf("no trailer can follow an answer with %v", got.Header)
	}
}

func TestLimitThatAManifestSetsBoundsAWholeAnswer(t *testing.T) {
	everyWay(t, func(t *testing.T, v visitor) {
		spec := *v.front.spec.Load()
		spec.BodyLimitSet, spec.MaxBodyBytes = true, 5
		v.front.SetSpec(spec)
		expectBody(t, v.post(t, "/count", nil), http.StatusBadGateway, "bad_response")
	})
}
