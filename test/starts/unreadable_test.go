package starts

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// deployWithTLS has the price come under TLS, from a host whose error page is longer than that.
func (s *shop) deployWithTLS(args ...string) {
	plain := s.prices
	s.prices = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if plain.Config.Handler.ServeHTTP(w, r); s.status.Load() != 0 {
			fmt.Fprint(w, strings.Repeat("<p>", 2000))
		}
	}))
	s.Cleanup(s.prices.Close)
	s.write(strings.ReplaceAll(s.lines, plain.Listener.Addr().String(), s.prices.Listener.Addr().String()))
	s.run(append([]string{"deploy", s.dir, "-e", "NODE_TLS_REJECT_UNAUTHORIZED=0"}, args...)...)
	s.awaitQuote("first 5000revoked")
}

func TestErrorPageUnderTLSTakesNoDataFromAServerThatCarriesOn(t *testing.T) {
	withAKey(t, func(s *shop) {
		s.deployWithTLS()
		mustKeepQuoting := s.beginOutage()
		s.setKey("B")
		clustertest.Eventually(s, func() error {
			if said := s.run("events"); !strings.Contains(said, "the server starts without them") && len(s.revisions()) == 1 {
				return fmt.Errorf("the events are:\n%s", said)
			}
			return nil
		})
		mustKeepQuoting("first 5000revoked")
		s.status.Store(0)
		s.setKey("C")
		s.awaitQuote("first 5000C")
	})
}

func TestNewDataUnderTLSReachesAServerThatExitsWithoutIt(t *testing.T) {
	withAKey(t, func(s *shop) {
		s.deployWithTLS("-e", "EXITS=1")
		s.answer.Store(strings.Repeat("9", 900))
		s.setKey("B")
		s.awaitQuote("first " + strings.Repeat("9", 900) + "B")
	})
}
