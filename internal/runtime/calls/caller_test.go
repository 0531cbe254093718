package calls

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/chain"
)

func newCaller() *Caller {
	fn := manifest.New("checkout")
	fn.Calls, fn.Priority = []string{"pricing"}, 3
	return NewListener().NewCaller(fn)
}

func traceparent(digit, span string) string {
	return "00-" + strings.Repeat(digit, 32) + "-" + strings.Repeat(span, 16) + "-01"
}

func begin(ctx context.Context, c *Caller, header http.Header) *Request {
	r := c.Expect(ctx, abi.AppendRequest(nil, "GET", "/", "host", header, nil))
	r.Begin()
	return r
}

func clients(id string) http.Header {
	return http.Header{abi.RequestIDHeader: {id}, "Traceparent": {traceparent(id, "0")}}
}

func TestACallTakesWhatCanBeKnownOfItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCaller()
		expect := func(what string, clues Clues, want chain.Terms, trace string) {
			t.Helper()
			made := c.BeginCall(clues, nil)
			defer made.End()
			if made.Terms != want || string(made.Traceparent) != trace {
				t.Errorf("%s: got %+v in %q, want %+v in %q", what, made.Terms, made.Traceparent, want, trace)
			}
		}
		expect("a start", Clues{}, chain.Terms{Priority: 3, Depth: 1, Left: chain.Unhurried, Starting: true}, "")

		queued := WithTerms(t.Context(), chain.Terms{Priority: 9, Depth: 4, Left: 3 * time.Second}, 3)
		time.Sleep(time.Second)
		first := begin(queued, c, clients("a"))
		ofFirst := chain.Terms{Priority: 9, Depth: 5, Left: 2 * time.Second}
		expect("the only request", Clues{}, ofFirst, traceparent("a", "0"))

		second := begin(t.Context(), c, clients("b"))
		either := chain.Terms{Priority: 9, Depth: 1, Left: 10 * time.Second}
		expect("one of two", Clues{}, either, "")
		expect("by its id", Clues{RequestID: []byte("a")}, ofFirst, traceparent("a", "0"))
		expect("by its trace", Clues{Traceparent: []byte(traceparent("a", "7"))}, ofFirst, traceparent("a", "0"))
		expect("in a trace of its own", Clues{Traceparent: []byte(traceparent("c", "7"))}, either, "")
		expect("with a depth that is too low", Clues{RequestID: []byte("a"), Depth: -9}, ofFirst, traceparent("a", "0"))

		first.End()
		expect("after its answer", Clues{RequestID: []byte("a"), Depth: 4}, chain.Terms{Priority: 3, Depth: 5, Left: chain.Unhurried}, "")
		second.End()
		expect("a timer", Clues{}, chain.Terms{Priority: 3, Depth: 1, Left: chain.Unhurried}, "")
		if c.Calling() {
			t.Error("a call is still counted")
		}
	})
}

func TestACallOutlastsARequestThatWasAnsweredButNotOneThatTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCaller()
		for took, abandoned := range map[time.Duration]bool{time.Second: false, c.timeout: true} {
			r := begin(t.Context(), c, clients("a"))
			made := c.BeginCall(Clues{}, nil)
			time.Sleep(took)
			r.End()
			if made.Abandoned() != abandoned {
				t.Errorf("after a request of %v, abandoned is %t", took, !abandoned)
			}
		}
	})
}

func TestOnlyASampleCanMarkItsCalls(t *testing.T) {
	c := newCaller()
	begin(t.Context(), c, clients("a"))
	if c.BeginCall(Clues{Sample: true}, nil).Sample {
		t.Error("a buyer's call passed for a sample")
	}
	begin(t.Context(), c, http.Header{abi.SampleHeader: {"1"}})
	if c.BeginCall(Clues{}, nil).Sample || !c.BeginCall(Clues{Sample: true}, nil).Sample {
		t.Error("the mark must go with the calls that the program gives it to, and no others")
	}
}

func TestASamplesCallIsPartOfAStart(t *testing.T) {
	c := newCaller()
	begin(t.Context(), c, http.Header{"Forktree-Request-Id": {"a"}, abi.SampleHeader: {"1"}})
	if made := c.BeginCall(Clues{}, nil); !made.Terms.Starting {
		t.Error("a sample with an id was taken for a client's request")
	}
	begin(t.Context(), c, clients("b"))
	if made := c.BeginCall(Clues{Sample: true}, nil); !made.Terms.Starting {
		t.Error("a call with the sample's mark was taken for that of the client's request beside it")
	}
}
