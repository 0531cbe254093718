package rehearsal

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// jobAt sends about a hundred requests to a gateway with TLS.
func jobAt(t *testing.T, handle http.HandlerFunc) Job {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(gateway.InstanceHeader, "i1")
		handle(w, r)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return Job{
		Plan:     Plan{From: 1000, To: 1000, For: 100 * ms, Deadline: time.Minute, Requests: []manifest.Request{{Method: "GET", Path: "/"}}},
		Gateways: []Gateway{{URL: server.URL, Certificates: [][]byte{server.Certificate().Raw}}},
		Parts:    1, Start: time.Now(), MaxOpen: 1000,
	}
}

func carryOut(t *testing.T, job Job) (*Tally, score.Counts) {
	g := Generate(t.Context(), job)
	<-g.Done()
	return g.Tally(), score.Sum(g.Tally().Steps)
}

func TestTheLoopIsOpenAndEachRequestHasItsOwnID(t *testing.T) {
	var ids sync.Map
	var arrived atomic.Int64
	many := make(chan struct{})
	job := jobAt(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		id := r.Header.Get("Key")
		if _, repeated := ids.LoadOrStore(id, true); repeated || r.URL.Path != "/"+id || string(body) != "<"+id+">" {
			w.WriteHeader(http.StatusConflict)
		}
		if arrived.Add(1) == 20 {
			close(many)
		}
		<-many
	})
	job.Plan.Requests = []manifest.Request{{Method: "POST", Path: "/{{id}}", Header: http.Header{"Key": {"{{id}}"}}, Body: "<{{id}}>"}}
	if tally, total := carryOut(t, job); total[score.Good] != arrived.Load() || total.LostPct() != 0 {
		t.Errorf("%d requests arrived, and it counts %v, with %v", arrived.Load(), total, tally.Errors)
	}
}

func TestTimeCountsFromWhenARequestWasDue(t *testing.T) {
	job := jobAt(t, func(http.ResponseWriter, *http.Request) {})
	job.Start = job.Start.Add(-job.Plan.Deadline - job.Plan.For)
	if tally, total := carryOut(t, job); total.LostPct() != 100 || tally.Lag.Quantile(0.5) < job.Plan.MaxLag() {
		t.Errorf("a generator that is a whole deadline behind counts %v, with a lag of %v", total, tally.Lag.Quantile(0.5))
	}
}

func TestNothingIsSentToAnUnknownCertificate(t *testing.T) {
	job := jobAt(t, func(http.ResponseWriter, *http.Request) { t.Error("a request arrived") })
	job.Gateways[0].Certificates = [][]byte{[]byte("another")}
	if _, total := carryOut(t, job); total.LostPct() != 100 {
		t.Errorf("it counts %v", total)
	}
}

func TestANodeStaysWithinItsRate(t *testing.T) {
	var node Generators
	job := jobAt(t, func(http.ResponseWriter, *http.Request) {})
	job.Plan.To = MaxNodeRate + 1
	if node.Start("a", job) == nil || node.Tally("a", true) != nil {
		t.Error("it took the job")
	}
}

func TestAPlanCannotLeadAwayFromTheGateway(t *testing.T) {
	for _, path := range []string{"@other.invalid/", ".other.invalid/", "http://other.invalid/", "/ HTTP/1.1\r\n", ""} {
		plan := Plan{To: 1, For: time.Second, Deadline: time.Second, Requests: []manifest.Request{{Method: "GET", Path: path}}}
		if plan.Validate() == nil {
			t.Errorf("the path %q passes", path)
		}
	}
}
