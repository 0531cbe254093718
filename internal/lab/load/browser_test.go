package load_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"

	"github.com/forktree/forktree/internal/lab/load"
)

// forBrowsers has the servers take what a node takes with BrowserFlags.
func (f *fleet) forBrowsers() {
	flags, err := load.BrowserFlags(f.t.TempDir())
	if err != nil {
		f.t.Fatal(err)
	}
	_, path, _ := strings.Cut(flags[0], "=")
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		f.t.Fatal(err)
	}
	f.wrap = func(l net.Listener) net.Listener {
		return tls.NewListener(&proxyproto.Listener{Listener: l}, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2"}})
	}
}

func TestEachBrowserHasAnAddressAndAConnectionOfItsOwn(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 200], [1.5, 200]], buyers: {requests: 3, think_s: 0.2}")
	f.forBrowsers()
	var mu sync.Mutex
	requests, keys := map[string]int{}, map[string]map[string]bool{}
	f.misbehave = func(_ string, _ http.ResponseWriter, r *http.Request) bool {
		if r.ProtoMajor != 2 || r.TLS.Version != tls.VersionTLS13 || r.TLS.DidResume || r.TLS.CurveID != tls.X25519MLKEM768 {
			t.Errorf("a request came by %s, with %+v", r.Proto, r.TLS)
		}
		key, _ := r.TLS.ExportKeyingMaterial("test", nil, 16)
		mu.Lock()
		defer mu.Unlock()
		if requests[r.RemoteAddr]++; keys[r.RemoteAddr] == nil {
			keys[r.RemoteAddr] = map[string]bool{}
		}
		keys[r.RemoteAddr][string(key)] = true
		return false
	}
	f.start()
	result, _ := f.run(nil)
	finished := 0
	for address, count := range requests {
		if count > 3 || len(keys[address]) != 1 {
			t.Errorf("%s made %d requests on %d connections", address, count, len(keys[address]))
		} else if count == 3 {
			finished++
		}
	}
	// Of about 300 requests, those of the first 0.2 s and of each later turn begin a browser.
	if result.Good != result.Offered || result.Offered < 250 || finished < 60 || len(requests) > 150 {
		t.Errorf("%d of %d requests were good, from %d browsers of which %d finished", result.Good, result.Offered, len(requests), finished)
	}
}

func TestABrowserReconnectsWhenItsConnectionIsClosedAndNeverResends(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 200], [1, 200]], buyers: {requests: 5, think_s: 0.001}")
	f.forBrowsers()
	var seen atomic.Int64
	f.misbehave = func(_ string, w http.ResponseWriter, _ *http.Request) bool {
		switch seen.Add(1) % 10 {
		case 0:
			panic(http.ErrAbortHandler)
		case 5:
			w.Header().Set("Connection", "close") // in HTTP/2, a GOAWAY
		}
		return false
	}
	f.start()
	_, records := f.run(nil)
	sent := count(records, func(r load.Record) bool { return r.Sent != load.NotSent })
	good := count(records, func(r load.Record) bool { return r.Verdict == load.Correct })
	if ran := f.checkoutsSeen(); ran > sent || good != ran-ran/10 || good < len(records)/2 {
		t.Errorf("of %d attempts, %d were sent, %d ran and %d were good", len(records), sent, ran, good)
	}
}

func TestBrowsersAvoidADeadNodeAndComeBack(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 100], [4, 100]], buyers: {requests: 2, think_s: 0.05}")
	f.forBrowsers()
	f.job.Patience = 10 * time.Second
	f.start()
	during, after := outage(t, f, 1, func() { f.servers["s0-n0"].Close() }, func() { f.serve("s0-n0", f.job.Gateways["s0-n0"][len("http://"):]) })
	if got := entries(during); got["s0-n1"] != len(during) || entries(after)["s0-n0"] == 0 {
		t.Errorf("buyers entered at %v during the outage, and at %v after it", got, entries(after))
	}
}

func TestABrowserSendsWithinItsWindowsAndReadsHeadsOfManyFrames(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 20], [1, 20]], buyers: {requests: 4, think_s: 0.001}")
	f.forBrowsers()
	f.job.Scenario.Functions[0].RequestKB = 1500
	f.misbehave = func(_ string, w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusEarlyHints)
		w.Header().Set("Padding", strings.Repeat("~", 50<<10))
		return false
	}
	f.start()
	if result, _ := f.run(nil); result.Good != result.Offered || result.Offered < 5 {
		t.Errorf("%d of %d requests were good", result.Good, result.Offered)
	}
}

func TestABrowserTakesNoWrongOrShortAnswerAndGivesUpOnSilence(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 100], [1, 100]], buyers: {requests: 3, think_s: 0.01}")
	f.forBrowsers()
	f.job.Patience = 2 * time.Second
	var seen atomic.Int64
	f.misbehave = func(_ string, w http.ResponseWriter, r *http.Request) bool {
		switch seen.Add(1) {
		case 10:
			w.Write([]byte("{}"))
		case 20:
			w.Header().Set("Content-Length", "100000")
			w.Write(f.answer(r))
		case 30:
			<-r.Context().Done()
		default:
			return false
		}
		return true
	}
	f.start()
	_, records := f.run(nil)
	wrong := count(records, func(r load.Record) bool { return r.Verdict == load.Incorrect })
	broken := count(records, func(r load.Record) bool { return r.Transport == load.Broken })
	silent := count(records, func(r load.Record) bool { return r.Transport == load.TimedOut })
	if wrong != 1 || broken != 1 || silent == 0 {
		t.Errorf("%d were wrong, %d broken and %d unanswered", wrong, broken, silent)
	}
}
