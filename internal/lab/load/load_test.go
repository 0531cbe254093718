package load_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/oracle"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const asGenerator = "FORKTREE_TEST_AS_GENERATOR"

func TestMain(m *testing.M) {
	if os.Getenv(asGenerator) == "" {
		os.Exit(m.Run())
	}
	if load.Main(context.Background(), os.Stdin, os.Stdout) != nil {
		os.Exit(1)
	}
}

func generatorCommand(t testing.TB) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), asGenerator+"=1"), os.Stderr
	return cmd
}

// A fleet is a set of HTTP servers that answer checkouts, and that a test can
// make misbehave in ways no real gateway can be made to on demand.
type fleet struct {
	t       testing.TB
	job     load.Job
	oracle  *oracle.Oracle
	orders  atomic.Uint64
	servers map[string]*http.Server
	// misbehave sees each request first, and returns true if it dealt with it.
	misbehave func(node string, w http.ResponseWriter, r *http.Request) bool
	wrap      func(net.Listener) net.Listener // if set, each server's

	mu   sync.Mutex
	seen int // checkouts that reached any server
}

// newFleet takes the scenario's sites and the inside of its traffic mapping.
// The deadline is long, so that a busy machine makes no answer late.
func newFleet(t testing.TB, sites, traffic string) *fleet {
	s, err := scenario.Parse("test.yaml", fmt.Appendf(nil, `
fleet: {sites: %s}
functions: [{name: checkout, heap_mb: 20, service_ms: 1, quota: 4, traffic: {%s}}]
deadline_ms: 60000`, sites, traffic))
	if err != nil {
		t.Fatal(err)
	}
	f := &fleet{
		t: t, servers: map[string]*http.Server{},
		job:    load.Job{Scenario: s, Gateways: map[string]string{}, RecordPath: filepath.Join(t.TempDir(), "record")},
		oracle: oracle.New(oracle.Settings{HeapMB: 20, Incompressible: 0.3, Lookups: 20, DataSeed: s.DataSeed("checkout")}),
	}
	return f
}

// start serves every node. Each has a loopback address of its own, so that no
// other program takes its port while a test has it down.
func (f *fleet) start() {
	for i, n := range f.job.Scenario.Fleet.Nodes() {
		addr := f.serve(n.Name, fmt.Sprintf("127.79.%d.%d:0", os.Getpid()%256, i+1))
		f.job.Gateways[n.Name] = "http://" + addr
	}
}

func (f *fleet) serve(node, addr string) string {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		f.t.Error(err)
		return addr
	}
	if f.wrap != nil {
		listener = f.wrap(listener)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isCheckout(r) {
			f.mu.Lock()
			f.seen++
			f.mu.Unlock()
		}
		if (f.misbehave == nil || !f.misbehave(node, w, r)) && isCheckout(r) {
			w.Header().Set("Forktree-Request-Id", "r1")
			w.Header().Set("Forktree-Instance", node+"-i1")
			w.Header().Set("Forktree-Snapshot", "abc")
			w.Write(f.answer(r))
		}
	})}
	f.servers[node] = server
	go server.Serve(listener)
	f.t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func isCheckout(r *http.Request) bool { return r.URL.Path == "/function/checkout/" }

func (f *fleet) answer(r *http.Request) []byte {
	var request oracle.Request
	body, _ := io.ReadAll(r.Body)
	json.Unmarshal(body, &request)
	return f.oracle.AppendAnswer(nil, request, fmt.Sprintf("%032x", f.orders.Add(1)), 7)
}

func problem(w http.ResponseWriter, status int, code string, mayHaveRun bool) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.Header().Set("Retry-After", "1")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"status":%d,"code":%q,"may_have_run":%t}`, status, code, mayHaveRun)
}

// run runs the job and checks what must hold of every run: each buyer is
// scored once, and each attempt recorded once.
func (f *fleet) run(progress func(load.Progress)) (*report.Function, []load.Record) {
	f.t.Helper()
	summary, err := load.Run(f.t.Context(), f.job, progress)
	if err != nil {
		f.t.Fatal(err)
	}
	var records []load.Record
	attempts := map[[2]uint64]bool{}
	for r, err := range load.Records(f.job.RecordPath) {
		if err != nil {
			f.t.Fatal(err)
		}
		if r.Sent != load.NotSent && (r.Sent < r.Due || r.Done < r.Sent) {
			f.t.Errorf("times out of order: %+v", r)
		}
		records, attempts[[2]uint64{r.Buyer, uint64(r.Attempt)}] = append(records, r), true
	}
	var buyers int64
	for arrivals := f.job.Scenario.Arrivals(f.job.Share, nil); ; buyers++ {
		if _, ok := arrivals.Next(); !ok {
			break
		}
	}
	result := report.Build(f.job.Scenario, summary.Tally, report.Observations{}).Functions["checkout"]
	if result.Offered != buyers || buyers == 0 || len(attempts) != len(records) || summary.Attempts != int64(len(records)) {
		f.t.Fatalf("%d buyers, %d scored; %d attempts, %d records, %d of them distinct",
			buyers, result.Offered, summary.Attempts, len(records), len(attempts))
	}
	return result, records
}

func (f *fleet) checkoutsSeen() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.seen
}

func count(records []load.Record, match func(load.Record) bool) int {
	n := 0
	for _, r := range records {
		if match(r) {
			n++
		}
	}
	return n
}

func TestEveryBuyerIsAnsweredAndRecorded(t *testing.T) {
	for name, requestKB := range map[string]float64{"small": 0, "larger than a socket's buffer": 6000} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "[2, 1]", "rps: [[0, 20], [0.5, 20]]")
			f.job.Scenario.Functions[0].RequestKB = requestKB
			f.start()
			result, records := f.run(nil)
			if result.Good != result.Offered || f.checkoutsSeen() != len(records) {
				t.Errorf("%d of %d good; the servers saw %d", result.Good, result.Offered, f.checkoutsSeen())
			}
			for _, r := range records {
				if r.Verdict != load.Correct || r.RequestID != "r1" || r.Instance != r.Node+"-i1" || r.Snapshot != "abc" ||
					len(r.OrderID) != 32 || r.MinVersion != 7 || r.MaxVersion != 7 || r.Function != "checkout" {
					t.Fatalf("record %+v", r)
				}
			}
		})
	}
}

func TestAsAProcess(t *testing.T) {
	f := newFleet(t, "[2, 2]", "rps: [[0, 500], [1, 500]]")
	f.job.Share = scenario.Share{Sites: []int{1}, Part: 1, Parts: 2}
	f.start()
	p, err := load.Launch(generatorCommand(t), f.job)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	if err := p.Begin(time.Now().Add(50 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	reports := 0
	summary, err := p.Wait(func(load.Progress) { reports++ })
	if err != nil {
		t.Fatal(err)
	}
	var recorded int64
	for r, err := range load.Records(f.job.RecordPath) {
		if recorded++; err != nil || r.Node[:2] != "s1" {
			t.Fatal(r, err)
		}
	}
	if reports == 0 || recorded == 0 || recorded != summary.Attempts {
		t.Errorf("%d reports of progress; read %d of %d records", reports, recorded, summary.Attempts)
	}
}

func TestBadJobsAreExplained(t *testing.T) {
	for name, spoil := range map[string]func(*fleet){
		"no scenario":  func(f *fleet) { f.job.Scenario = nil },
		"unknown node": func(f *fleet) { f.job.Gateways["s9-n9"] = "http://127.0.0.1:1" },
		"bad URL":      func(f *fleet) { f.job.Gateways["s0-n0"] = "ftp://x" },
		"bad share":    func(f *fleet) { f.job.Share.Part = 3 },
		"bad record":   func(f *fleet) { f.job.RecordPath = f.t.TempDir() },
		"nobody there": func(f *fleet) { f.servers["s0-n0"].Close(); f.servers["s0-n1"].Close() },
	} {
		f := newFleet(t, "[2]", "rps: [[0, 50], [1, 50]]")
		f.start()
		spoil(f)
		p, err := load.Launch(generatorCommand(t), f.job)
		if err == nil {
			p.Kill()
			t.Errorf("%s: no error", name)
		}
		t.Logf("%s: %v", name, err)
	}
}

// BenchmarkGenerator reports the CPU and the lag of a generator process at the
// peak of onsale-16, against servers that hold each request for 3 ms.
func BenchmarkGenerator(b *testing.B) {
	for _, rate := range []int{3000, 18000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			f := newFleet(b, "[4, 4, 4, 4]", fmt.Sprintf("rps: [[0, %d], [3, %[1]d]], key_skew: 1.1, site_skew: 0.8", rate))
			f.misbehave = func(string, http.ResponseWriter, *http.Request) bool { time.Sleep(3 * time.Millisecond); return false }
			f.start()
			for b.Loop() {
				p, err := load.Launch(generatorCommand(b), f.job)
				if err != nil {
					b.Fatal(err)
				}
				p.Begin(time.Now().Add(100 * time.Millisecond))
				summary, err := p.Wait(nil)
				if err != nil {
					b.Fatal(err)
				}
				record, _ := os.Stat(f.job.RecordPath)
				b.ReportMetric(float64(summary.CPU.Microseconds())/float64(summary.Attempts), "cpu-µs/request")
				b.ReportMetric(float64(summary.Tally.Lag.Quantile(0.5).Microseconds()), "lag-p50-µs")
				b.ReportMetric(float64(summary.Tally.Lag.Quantile(0.99).Microseconds()), "lag-p99-µs")
				b.ReportMetric(float64(record.Size())/float64(summary.Attempts), "bytes/record")
			}
		})
	}
}
