package load_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/sys/poll"
)

// raw writes pieces straight to the connection, a moment apart. If hold is
// true it then waits for the generator to hang up.
func raw(w http.ResponseWriter, hold bool, pieces ...string) {
	conn, _, _ := http.NewResponseController(w).Hijack()
	defer conn.Close()
	for _, piece := range pieces {
		conn.Write([]byte(piece))
		time.Sleep(2 * time.Millisecond)
	}
	if hold {
		conn.Read(make([]byte, 1))
	}
}

func ok(body []byte) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

// Each case treats every checkout alike, and none may be sent twice.
func TestEachEndingIsRecordedAsItWas(t *testing.T) {
	type writer = http.ResponseWriter
	for name, c := range map[string]struct {
		respond func(w writer, answer []byte)
		outcome string
		match   func(r load.Record) bool
	}{
		"in chunks": {
			func(w writer, answer []byte) { w.Write(answer[:9]); w.(http.Flusher).Flush(); w.Write(answer[9:]) },
			"good", func(r load.Record) bool { return r.ExtraBytes == 0 && !r.RepeatedHeader },
		},
		"ended by closing": {
			func(w writer, answer []byte) { raw(w, false, "HTTP/1.1 200", " OK\r\n\r\n", string(answer)) },
			"good", func(r load.Record) bool { return r.ExtraBytes == 0 },
		},
		"answered twice": {
			func(w writer, answer []byte) { raw(w, true, ok(answer)+ok(answer)) },
			"good", func(r load.Record) bool { return r.ExtraBytes > 100 },
		},
		"two instances": {
			func(w writer, answer []byte) { w.Header()["Forktree-Instance"] = []string{"a", "b"}; w.Write(answer) },
			"good", func(r load.Record) bool { return r.RepeatedHeader },
		},
		"mixed versions": {
			func(w writer, answer []byte) { w.Write([]byte(strings.Replace(string(answer), "7]", "8]", 1))) },
			"wrong", func(r load.Record) bool { return r.MinVersion == 7 && r.MaxVersion == 8 },
		},
		"the function's own error": {
			func(w writer, _ []byte) { w.Header().Set("Forktree-Instance", "a"); w.WriteHeader(500) },
			"wrong", func(r load.Record) bool { return r.Status == 500 && !r.Problem },
		},
		"overload": {
			func(w writer, _ []byte) { problem(w, 429, "overloaded", false) },
			"refused", func(r load.Record) bool { return r.Problem && r.RetryAfter && r.Code == "overloaded" && !r.MayHaveRun },
		},
		"a platform error": {
			func(w writer, _ []byte) { problem(w, 502, "instance_lost", true) },
			"failed", func(r load.Record) bool { return r.Problem && r.MayHaveRun && r.Verdict == load.Unchecked },
		},
		"a bare error": {
			func(w writer, _ []byte) { http.Error(w, "no", http.StatusServiceUnavailable) },
			"failed", func(r load.Record) bool { return !r.Problem && !r.RetryAfter },
		},
		"hung up on": {
			func(w writer, _ []byte) { raw(w, false) },
			"failed", func(r load.Record) bool { return r.Transport == load.Broken && r.Sent != load.NotSent },
		},
		"cut short": {
			func(w writer, answer []byte) { raw(w, false, ok(answer)[:100]) },
			"failed", func(r load.Record) bool { return r.Transport == load.Broken },
		},
		"not HTTP": {
			func(w writer, _ []byte) { raw(w, true, "hello") },
			"failed", func(r load.Record) bool { return r.Transport == load.Malformed },
		},
		"dropped": {
			func(w writer, _ []byte) { raw(w, true) },
			"unanswered", func(r load.Record) bool {
				return r.Done-r.Due >= 3*time.Second && strings.Contains(r.Why, "acknowledged it and no answer began")
			},
		},
		"stalled": {
			func(w writer, answer []byte) { raw(w, true, ok(answer)[:100]) },
			"unanswered", func(r load.Record) bool { return strings.Contains(r.Why, "its answer began") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "[2]", "rps: [[0, 100], [0.3, 100]]")
			f.job.Patience = 3 * time.Second
			f.misbehave = func(_ string, w http.ResponseWriter, r *http.Request) bool {
				if isCheckout(r) {
					c.respond(w, f.answer(r))
				}
				return true
			}
			f.start()
			_, records := f.run(nil)
			for _, r := range records {
				if r.Outcome().String() != c.outcome || !c.match(r) {
					t.Fatalf("%v: %+v", r.Outcome(), r)
				}
			}
			if f.checkoutsSeen() != len(records) {
				t.Errorf("%d attempts reached the servers %d times", len(records), f.checkoutsSeen())
			}
		})
	}
}

func TestBytesOnAnIdleConnectionCountAgainstItsLastResponse(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 1000], [0.002, 1000], [0.002, 0], [3, 0]]")
	f.misbehave = func(_ string, w http.ResponseWriter, r *http.Request) bool {
		if isCheckout(r) {
			answer := f.answer(r)
			time.Sleep(200 * time.Millisecond) // until nobody is left to reuse the connection
			raw(w, true, ok(answer), "more")
		}
		return true
	}
	f.start()
	_, records := f.run(nil)
	if n := count(records, func(r load.Record) bool { return r.ExtraBytes == 4 && r.Verdict == load.Correct }); n != len(records) {
		t.Errorf("records: %+v", records)
	}
}

func TestRefusedBuyersRetryAndAreScoredOnce(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 400], [0.5, 400]], retry: {after_ms: 30, max: 2}")
	var n atomic.Int64
	f.misbehave = func(_ string, w http.ResponseWriter, r *http.Request) bool {
		refuse := isCheckout(r) && n.Add(1)%4 != 0
		if refuse {
			problem(w, 429, "overloaded", false)
		}
		return refuse
	}
	f.start()
	result, records := f.run(nil)
	attempts := map[[2]int]load.Record{}
	for _, r := range records {
		attempts[[2]int{int(r.Buyer), r.Attempt}] = r
	}
	for _, r := range records {
		next, retried := attempts[[2]int{int(r.Buyer), r.Attempt + 1}]
		if retried != (r.Status == 429 && r.Attempt < 2) || retried && (next.Due != r.Done+30*time.Millisecond || next.Key != r.Key) {
			t.Fatalf("after %+v\ncame %+v", r, next)
		}
	}
	gaveUp := count(records, func(r load.Record) bool { return r.Status == 429 && r.Attempt == 2 })
	if gaveUp == 0 || result.Refused != int64(gaveUp) || result.Good != result.Offered-result.Refused || result.P99MS < 60 {
		t.Errorf("%d gave up; scored %+v", gaveUp, result)
	}
}

// outage runs a job in which some nodes are out from the first report of
// progress until half a second after all were seen to be avoided. It returns
// the records of that half second, and those after it.
func outage(t *testing.T, f *fleet, nodes int, begin, end func()) (during, after []load.Record) {
	var began bool
	var avoided, ended time.Duration
	_, records := f.run(func(p load.Progress) {
		switch {
		case !began:
			began = true
			begin()
		case avoided == 0 && p.Avoided == nodes:
			avoided = p.At
		case avoided != 0 && ended == 0 && p.At > avoided+400*time.Millisecond:
			ended = p.At
			end()
		}
	})
	for _, r := range records {
		if r.Due > avoided && r.Done < ended || r.Sent > avoided && r.Sent < ended {
			during = append(during, r)
		} else if r.Due > ended {
			after = append(after, r)
		}
	}
	if sent := count(records, func(r load.Record) bool { return r.Sent != load.NotSent }); len(during) == 0 || f.checkoutsSeen() > sent {
		t.Fatalf("avoided from %v to %v; %d were sent, and the servers saw %d", avoided, ended, sent, f.checkoutsSeen())
	}
	return during, after
}

func entries(records []load.Record) map[string]int {
	byNode := map[string]int{}
	for _, r := range records {
		if r.Verdict == load.Correct {
			byNode[r.Node]++
		} else {
			byNode["lost"]++
		}
	}
	return byNode
}

func TestOutages(t *testing.T) {
	for name, c := range map[string]struct {
		freeze bool
		out    []string
		used   []string // while they are out, by the buyers of site 0
	}{
		"a dead node":   {false, []string{"s0-n0"}, []string{"s0-n1"}},
		"a frozen node": {true, []string{"s0-n0"}, []string{"s0-n1"}},
		"a dead site":   {false, []string{"s0-n0", "s0-n1"}, []string{"s1-n0", "s1-n1"}},
		"a frozen site": {true, []string{"s0-n0", "s0-n1"}, []string{"s1-n0", "s1-n1"}},
		"a dead fleet":  {false, []string{"s0-n0", "s0-n1", "s1-n0", "s1-n1"}, []string{"lost"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "[2, 2]", "rps: [[0, 300], [4, 300]]")
			f.job.Share.Sites = []int{0}
			frozen := map[string]*sync.RWMutex{"s0-n0": {}, "s0-n1": {}, "s1-n0": {}, "s1-n1": {}}
			f.misbehave = func(node string, _ http.ResponseWriter, _ *http.Request) bool {
				frozen[node].RLock()
				defer frozen[node].RUnlock()
				return false
			}
			f.start()
			each := func(freeze, kill func(node string)) func() {
				return func() {
					for _, node := range c.out {
						if c.freeze {
							freeze(node)
						} else {
							kill(node)
						}
					}
				}
			}
			during, after := outage(t, f, len(c.out),
				each(func(n string) { frozen[n].Lock() }, func(n string) { f.servers[n].Close() }),
				each(func(n string) { frozen[n].Unlock() }, func(n string) { f.serve(n, f.job.Gateways[n][len("http://"):]) }))
			// A busy machine can silence a live node for a moment too, and its
			// buyers then rightly go to a frozen one. Without avoidance, half would.
			got, elsewhere := entries(during), len(during)
			for _, node := range c.used {
				if elsewhere -= got[node]; got[node] == 0 {
					t.Errorf("during the outage, nobody entered at %s: %v", node, got)
				}
			}
			if elsewhere > 0 && (!c.freeze || elsewhere > len(during)/3) {
				t.Errorf("during the outage, buyers entered at %v, want %v", got, c.used)
			}
			if got := entries(after); got["s0-n0"] == 0 || got["s0-n1"] == 0 {
				t.Errorf("after the outage, buyers entered at %v", got)
			}
		})
	}
}

func TestWaitingForADescriptorIsTheGeneratorsOwnLag(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 400], [0.2, 400]]")
	f.job.MaxConnections = 3
	f.misbehave = func(string, http.ResponseWriter, *http.Request) bool { time.Sleep(30 * time.Millisecond); return false }
	f.start()
	summary, err := load.Run(t.Context(), f.job, nil)
	if err != nil {
		t.Fatal(err)
	}
	if lag := summary.Tally.Lag.Quantile(0.99); summary.PeakConnections > 3 || len(summary.Errors) > 0 || lag < 100*time.Millisecond {
		t.Errorf("%d connections, errors %v, lag %v", summary.PeakConnections, summary.Errors, lag)
	}
}

func TestALateStartShowsAsLagAndLatency(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 400], [0.5, 400]]")
	f.job.Start = time.Now().Add(-2 * time.Second)
	f.start()
	if result, _ := f.run(nil); result.Good != result.Offered || result.P50MS < 1400 {
		t.Errorf("%d of %d good, in %v ms at the median", result.Good, result.Offered, result.P50MS)
	}
}

func TestCancelling(t *testing.T) {
	f := newFleet(t, "[2]", "rps: [[0, 100], [600, 100]]")
	f.start()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := load.Run(ctx, f.job, func(load.Progress) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// A machine may hear of the start late. Whatever it then sends, the node is owed
// the whole patience for, or the checker would take the generator's haste for silence.
func TestALateGeneratorBlamesOnlyASilentNode(t *testing.T) {
	const patience = 2 * time.Second
	for name, c := range map[string]struct {
		late, answerIn time.Duration
		want           load.Transport
	}{
		"the node answers":    {2 * patience, patience / 4, load.Answered},
		"the node is silent":  {2 * patience, time.Hour, load.TimedOut},
		"the traffic is over": {9500 * time.Millisecond, patience / 4, load.NoConnection},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "[2]", "rps: [[0, 100], [0.3, 100], [0.3, 0], [8, 0]]")
			f.misbehave = func(_ string, _ http.ResponseWriter, r *http.Request) bool {
				if isCheckout(r) {
					poll.Sleep(t.Context(), c.answerIn)
				}
				return false
			}
			f.start()
			f.job.Patience, f.job.Overtime, f.job.Start = patience, time.Second, time.Now().Add(-c.late)
			_, records := f.run(nil)
			for _, r := range records {
				if r.Transport != c.want || c.want == load.TimedOut && r.Done-r.Sent < patience || c.want == load.NoConnection && r.Sent != load.NotSent {
					t.Fatalf("%v: %+v", r.Transport, r)
				}
			}
		})
	}
}
