package gateway

import (
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func TestAShutDoorRefusesOnlyWholeRequestsWithNoClaimAndKeepsTheirConnection(t *testing.T) {
	const head = "POST /function/f/order HTTP/1.1\r\nHost: shop\r\n"
	const inBody = "GET /healthz HTTP/1.1\r\nHost: shop\r\n\r\n"
	for name, c := range map[string]struct {
		adjust  func(*manifest.Function)
		request string
		want    int
	}{
		"an order":            {nil, head + "Content-Length: 37\r\n\r\n" + inBody, http.StatusTooManyRequests},
		"a body in chunks":    {nil, head + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n", http.StatusOK},
		"a body still coming": {nil, head + "Content-Length: 9000\r\n\r\n" + strings.Repeat("x", 9000), http.StatusOK},
		"a bound buyer":       {func(fn *manifest.Function) { fn.Affinity = manifest.AffinityCookie }, head + "\r\n", http.StatusOK},
		"a rate limit":        {func(fn *manifest.Function) { fn.RateLimit = 100 }, head + "\r\n", http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			g, spec := sellingGateway(t), patientSpec()
			f := g.directory.Load().functions["f"]
			if c.adjust != nil {
				c.adjust(&spec)
			}
			f.SetSpec(spec)
			f.door.shutUntil.Store(math.MaxInt64)
			buyer := call(t, serve(t, g.Handle, func(s *Server) { s.budget = g.budget }), "")
			for range 2 {
				io.WriteString(buyer, c.request)
				buyer.expect(t, http.MethodPost, c.want, "")
			}
			if got := f.Counters(); got.Entered != 2 || got.Refused+got.Answered != 2 {
				t.Errorf("the counters are %+v", got)
			}
		})
	}
}
