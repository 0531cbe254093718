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
			made := c.BeginCall(Clues{RequestID: []byte("a")}, nil)
			time.Sleep(took)
			r.End()
			if (made.Wanted.Err() != nil) != abandoned {
				t.Errorf("after a request of %v, abandoned is %t", took, !abandoned)
			}
		}
	})
}

func TestARequestsTimeoutEndsOnlyTheCallsThatItIsKnownToWaitFor(t *testing.T) {
	id := []byte("a")
	for name, want := range map[string]struct {
		Clues
		hungUp, refused bool
	}{
		"a timer's":         {},
		"with its id":       {Clues{RequestID: id}, true, true},
		"its handler's":     {Clues{HandlerOf: id}, true, false},
		"with its context":  {Clues: Clues{ContextOf: id}},
		"in its trace":      {Clues: Clues{Traceparent: []byte(traceparent("a", "7"))}},
		"an answered one's": {Clues: Clues{RequestID: []byte("b")}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCaller()
			defer begin(t.Context(), c, clients("a")).End()
			time.Sleep(c.timeout - time.Millisecond)
			open := c.BeginCall(want.Clues, nil)
			if budget, _ := open.Admit(time.Second); budget != time.Second {
				t.Errorf("%s may wait %v for an instance", name, budget)
			}
			time.Sleep(time.Second)
			_, verdict := c.BeginCall(want.Clues, nil).Admit(time.Second)
			if hungUp := open.Wanted.Err() != nil; hungUp != want.hungUp || (verdict == chain.OutOfTime) != want.refused {
				t.Errorf("%s: hung up is %t, and a later call gets verdict %d", name, hungUp, verdict)
			}
		})
	}
}

func TestInheritedTimeCountsOnlyOnceItsCallerHasHungUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCaller()
		ctx, hangUp := context.WithCancel(WithTerms(t.Context(), chain.Terms{Depth: 1, Left: time.Second}, 0))
		defer begin(ctx, c, clients("a")).End()
		time.Sleep(2 * time.Second)
		made := c.BeginCall(Clues{RequestID: []byte("a")}, nil)
		if _, verdict := made.Admit(time.Second); verdict != chain.Admitted || made.Terms.Left != c.timeout-2*time.Second {
			t.Errorf("the verdict is %d, with %v left", verdict, made.Terms.Left)
		}
		hangUp()
		if synctest.Wait(); made.Wanted.Err() == nil {
			t.Error("the call goes on")
		}
	})
}

func TestTheCallsOfAStoppingInstanceWaitForAStart(t *testing.T) {
	c := newCaller()
	begin(t.Context(), c, clients("a")).End()
	c.BeginGrace()
	if budget, _ := c.BeginCall(Clues{}, nil).Admit(time.Second); budget < manifest.MaxGrace {
		t.Errorf("it may wait %v", budget)
	}
}

func TestCallsThatAreMadeForAStoppingInstanceWaitForAStartToo(t *testing.T) {
	stopping, middle := newCaller(), newCaller()
	begin(t.Context(), stopping, clients("a")).End()
	stopping.BeginGrace()
	request := abi.BeginRequest(nil, "GET", "/", "middle")
	AddTerms(&request, "shop", stopping.BeginCall(Clues{}, nil).Terms)
	terms, _ := ReadTerms(request.End(nil))
	begin(t.Context(), middle, clients("b"))
	begin(WithTerms(t.Context(), terms, 0), middle, clients("c"))
	if budget, _ := middle.BeginCall(Clues{}, nil).Admit(time.Second); budget < manifest.MaxGrace {
		t.Errorf("it may wait %v", budget)
	}
}

func TestASamplesMarkGoesWithTheCallsThatCopyIt(t *testing.T) {
	c := newCaller()
	sample := begin(t.Context(), c, http.Header{abi.SampleHeader: {"1"}})
	for range 2 {
		if c.BeginCall(Clues{}, nil).Sample || !c.BeginCall(Clues{Sample: true}, nil).Sample {
			t.Error("the mark must go with the calls that the program gives it to, and no others")
		}
		sample.End()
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

func TestAnInstanceWithNoRequestsPassesAMarkOn(t *testing.T) {
	if mark := newCaller().BeginCall(Clues{Proof: Rehearsed}, nil).Mark; mark != Rehearsal {
		t.Errorf("the mark is %d", mark)
	}
}

func TestALoopThatARehearsedRequestBeganMarksNoRealOrder(t *testing.T) {
	for name, then := range map[string]func(*Caller){
		"a buyer has come":      func(c *Caller) { begin(context.Background(), c, clients("b")).End() },
		"the rehearsal is over": func(*Caller) { time.Sleep(rehearsalLingers) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, header := newCaller(), clients("a")
			header.Set(abi.RehearsalHeader, "1")
			begin(t.Context(), c, header).End()
			loop := Clues{Traceparent: []byte(traceparent("a", "0")), Proof: InRehearsal}
			before := c.BeginCall(loop, nil).Mark
			then(c)
			if after := c.BeginCall(loop, nil).Mark; before != Rehearsal || after != MaybeRehearsal {
				t.Errorf("the mark is %d, and %d once %s", before, after, name)
			}
		})
	}
}
