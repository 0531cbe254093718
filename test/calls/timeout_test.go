package calls_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

// newReports returns an address for ?later=, escaped, and what comes to it.
func (s *shop) newReports(name string) (string, chan *link) {
	reports := make(chan *link, 1000)
	s.paths.HandleFunc("/"+name, func(_ http.ResponseWriter, r *http.Request) {
		l := &link{}
		if err := json.Unmarshal([]byte(r.FormValue("link")), l); err != nil {
			l.Error = err.Error()
		}
		reports <- l
	})
	return url.QueryEscape(s.host.URL + "/" + name), reports
}

// hastyShop has a checkout that soon times out, and two patient callees, all on one node.
func hastyShop(t *testing.T) *shop {
	s := newShop(t, "go", []int{2})
	checkout := s.function("checkout", "pricing")
	checkout.Deadline, checkout.Timeout = 5*time.Second, 5*time.Second
	for _, fn := range []manifest.Function{s.function("rates"), s.function("pricing", "rates"), checkout} {
		fn.Quota, fn.Concurrency, fn.Grace = 1, 8, manifest.MaxGrace
		s.deploy(fn)
		s.place(fn.Name, "s0-n0")
	}
	return s
}

func TestATimeoutEndsTheCallsThatItsRequestWaitsForAndNoOthers(t *testing.T) {
	t.Parallel()
	s := hastyShop(t)
	later, reports := s.newReports("reports")
	begin, store, stall := s.newStop("begin"), s.newStop("store"), s.newStop("stall")
	s.expect(s.ask("checkout", "to=pricing,rates&plain=1&later="+later+"&first="+begin.url+"&last="+store.url, nil), "checkout")
	slow := s.askLater("checkout", "to=pricing&plain=1&flush=1&last="+stall.url, nil)
	await(t, "the slow request's call", stall.arrived)
	begin.open()
	await(t, "the call of the request that was answered", store.arrived)

	await(t, "the slow request's end", slow)
	select {
	case <-stall.gaveUp:
	case <-time.After(manifest.MaxGrace - 2*time.Second):
		t.Error("a call whose answer had begun was not hung up on")
	}
	store.open()
	if s.expect(await(t, "the report", reports), "checkout pricing rates"); len(store.gaveUp) > 0 {
		t.Error("another request's timeout cancelled the call")
	}
}
