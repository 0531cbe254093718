package wasm_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func timeOut(t *testing.T, clone runtime.Instance, uri string) *runtime.Overdue {
	t.Helper()
	_, err := wasmtest.Get(clone, uri)
	overdue, ok := errors.AsType[*runtime.Overdue](err)
	if !ok || !errors.Is(err, runtime.ErrTimeout) {
		t.Fatalf("GET %s gave %v", uri, err)
	}
	return overdue
}

func TestBufferOutlastsARequestThatTimesOut(t *testing.T) {
	t.Parallel()
	s := newUpstream(t).subject(t, "basket of a great age")
	s.fn.Timeout, s.fn.Grace = 5*time.Second, patience
	clone := s.clone(t)
	get(t, clone, "/basket?buyer=ann")
	for _, uri := range []string{"/sleep?ms=9000&say=late", "/hang-up", "/compute?ms=3600000"} { // the last two end with their contexts
		timeOut(t, clone, uri)
		if get(t, clone, "/in-basket") != "1" {
			t.Fatalf("after %s the buyer is no longer waiting to be sent", uri)
		}
		if got := get(t, clone, "/cancelled"); got != "<nil>" {
			t.Errorf("after %s a request's context had the error %s", uri, got)
		}
	}
}

// The handler returns as soon as its context ends, so the instance goes on.
func TestTimeoutOfAHandlerThatReturnsCostsNoOtherRequestsWork(t *testing.T) {
	t.Parallel()
	u := newUpstream(t)
	s := u.subject(t, "")
	s.fn.Timeout = 5 * time.Second
	clone := s.clone(t)
	get(t, clone, "/after?ms=10000&url="+u.URL+"/receipt")
	timeOut(t, clone, "/hang-up")
	get(t, clone, "/")
	if cutOff, calls := stop(t, clone), u.take(); !slices.Equal(calls, []string{"/receipt"}) || cutOff != "" {
		t.Errorf("the calls were %q, and %q was cut off", calls, cutOff)
	}
}

func TestRequestThatNeverReturnsEndsItsInstance(t *testing.T) {
	r, log := loggedRuntime(t)
	s := newUpstream(t).subject(t, "basket of a great age")
	s.fn.Timeout, s.fn.Grace = 2*time.Second, time.Second
	for _, uri := range []string{"/sleep?ms=3600000", "/spin"} {
		clone := startOn(t, r, s.spec())
		<-timeOut(t, clone, uri).Over
		if !poll.Closed(clone.Retiring()) {
			t.Errorf("after %s it did not ask to be replaced", uri)
		}
		awaitGone(t, clone)
	}
	eventually(t, "it is logged", log.has("raise timeout"))
}

func TestBufferOutlastsARequestThatNeverReturns(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J60")
	s := newUpstream(t).subject(t, "basket of a great age")
	s.fn.Timeout, s.fn.Grace = 5*time.Second, time.Second
	clone := s.clone(t)
	get(t, clone, "/basket?buyer=ann")
	timeOut(t, clone, "/sleep?ms=3600000")
	if response, _ := wasmtest.Get(clone, "/in-basket"); string(response.Body) != "1" {
		bug.Errorf("the buyer is no longer waiting to be sent")
	}
}

func TestBufferIsFlushedAfterARequestThatNeverReturns(t *testing.T) {
	t.Parallel()
	u := newUpstream(t)
	s := u.subject(t, "hook")
	s.fn.Timeout, s.fn.Grace = 5*time.Second, 5*time.Second
	clone := s.clone(t)
	want := placeOrders(t, clone, 3)
	timeOut(t, clone, "/sleep?ms=3600000")
	awaitGone(t, clone)
	if !slices.Equal(u.takeBuyers(), want) {
		t.Error("the upstream did not hear of every buyer")
	}
}

func TestStopDoesNotWaitForARequestThatTimedOut(t *testing.T) {
	s := newUpstream(t).subject(t, "basket of a great age")
	s.fn.Timeout, s.fn.Grace = 2*time.Second, 2*patience
	clone := s.clone(t)
	timeOut(t, clone, "/sleep?ms=3600000")
	stop(t, clone)
}
