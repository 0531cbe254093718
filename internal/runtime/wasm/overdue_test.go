package wasm_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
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

// hangTwice leaves an instance with one lane more hung handlers than it may have.
func hangTwice(t *testing.T, clone runtime.Instance) (over <-chan struct{}) {
	t.Helper()
	<-overrun(t, clone, "/sleep?ms=3600000")
	return overrun(t, clone, "/sleep?ms=3600000")
}

func TestHandlerThatSpinsOrIsTheSecondToHangEndsItsInstance(t *testing.T) {
	r, log := loggedRuntime(t)
	s := newUpstream(t).subject(t, "basket of a great age")
	s.fn.Timeout, s.fn.Grace = 2*time.Second, time.Second
	for name, hang := range map[string]func(runtime.Instance) <-chan struct{}{
		"a spin":    func(clone runtime.Instance) <-chan struct{} { return timeOut(t, clone, "/spin").Over },
		"two hangs": func(clone runtime.Instance) <-chan struct{} { return hangTwice(t, clone) },
	} {
		clone := startOn(t, r, s.spec())
		if <-hang(clone); !poll.Closed(clone.Retiring()) {
			t.Errorf("after %s it did not ask to be replaced", name)
		}
		awaitGone(t, clone)
	}
	eventually(t, "it is logged", log.has("raise timeout"))
}

func TestBufferOutlastsARequestThatNeverReturns(t *testing.T) {
	t.Parallel()
	s := newUpstream(t).subject(t, "basket of a great age")
	s.fn.Timeout, s.fn.Grace = 5*time.Second, time.Second
	clone := s.clone(t)
	get(t, clone, "/basket?buyer=ann")
	timeOut(t, clone, "/sleep?ms=3600000")
	if response, _ := wasmtest.Get(clone, "/in-basket"); string(response.Body) != "1" {
		t.Errorf("the buyer is no longer waiting to be sent")
	}
}

func TestBufferOutlastsAHandlerThatSpins(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J60")
	s := newUpstream(t).subject(t, "basket of a great age")
	s.fn.Grace = 50 * time.Millisecond
	clone := s.clone(t)
	get(t, clone, "/basket?buyer=ann")
	<-overrun(t, clone, "/spin")
	if response, _ := wasmtest.Get(clone, "/in-basket"); string(response.Body) != "1" {
		bug.Errorf("the buyer is no longer waiting to be sent")
	}
}

// With one lane a program needs no locks, so a handler that wakes after later requests would act on what it read before them.
func TestHandlerThatHungAloneGoesOnOnlyIfTheProgramWaitsForALock(t *testing.T) {
	t.Parallel()
	s := newUpstream(t).subject(t, "")
	s.fn.Grace = 50 * time.Millisecond
	for uri, returned := range map[string]string{"/late": "0", "/late-with-lock": "1"} {
		clone := s.clone(t)
		<-overrun(t, clone, uri)
		get(t, clone, "/go-on?with=stale&ms=20")
		if got := get(t, clone, "/produced"); got != "0" {
			t.Errorf("%s has run beside a later request", uri)
		}
		get(t, clone, "/garbage?kb=30000") // the collector must cope with a goroutine that is in no queue
		get(t, clone, "/basket?buyer=ann")
		get(t, clone, "/sleep?ms=20")
		if got := get(t, clone, "/produced"); got != returned {
			t.Errorf("%s has returned %s times", uri, got)
		}
	}
}

func TestBufferIsFlushedAfterARequestThatNeverReturns(t *testing.T) {
	t.Parallel()
	u := newUpstream(t)
	s := u.subject(t, "hook")
	s.fn.Grace = 5 * time.Second
	clone := s.clone(t)
	want := placeOrders(t, clone, 3)
	hangTwice(t, clone)
	awaitGone(t, clone)
	if !slices.Equal(u.takeBuyers(), want) {
		t.Error("the upstream did not hear of every buyer")
	}
}

func TestWorkerThatIsSlowToHearOfAHungHandlerStillFinishesItsWork(t *testing.T) {
	t.Parallel()
	u := newUpstream(t)
	s := u.subject(t, "hook")
	s.fn.Grace = 12 * time.Second
	clone := s.clone(t)
	want := placeOrders(t, clone, 3)
	over := overrun(t, clone, "/sleep?ms=3600000")
	must(syscall.Kill(clone.PID(), syscall.SIGSTOP))
	<-over
	time.Sleep(time.Second) // without a core
	_ = syscall.Kill(clone.PID(), syscall.SIGCONT)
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

// overrun sends a request that times out at once, and returns what is closed when its lane is free again.
func overrun(t *testing.T, clone runtime.Instance, uri string) <-chan struct{} {
	t.Helper()
	err := wasm.Overrun(clone, abi.AppendRequest(nil, "GET", uri, "test", nil, nil), time.Millisecond)
	overdue, ok := errors.AsType[*runtime.Overdue](err)
	if !ok {
		t.Fatalf("GET %s gave %v", uri, err)
	}
	return overdue.Over
}

func TestHandlersThatHangGoOnWithoutTheirLanes(t *testing.T) {
	t.Parallel()
	s := newUpstream(t).subject(t, "")
	s.fn.Concurrency, s.fn.Grace = 2, 50*time.Millisecond
	clone := s.clone(t)
	get(t, clone, "/basket?buyer=ann")
	<-overrun(t, clone, "/sleep?ms=3600000")
	for _, returned := range []string{"1", "2", "3"} {
		<-overrun(t, clone, "/late")
		if got := get(t, clone, "/go-on?with=stale&ms=20"); got != "" {
			t.Errorf("the next request in its lane got %q", got)
		}
		eventually(t, "it has returned", func() bool { return get(t, clone, "/produced") == returned })
	}
	if kept, cutOff := get(t, clone, "/in-basket"), stop(t, clone); kept != "1" || !strings.Contains(cutOff, "1 x handler") {
		t.Errorf("it kept %s buyers, and said that %q was cut off", kept, cutOff)
	}
}

func TestInstanceWithMoreHungHandlersThanLanesIsReplaced(t *testing.T) {
	t.Parallel()
	s := newUpstream(t).subject(t, "")
	s.fn.Concurrency, s.fn.Grace = 2, 50*time.Millisecond
	clone := s.clone(t)
	for range s.fn.Concurrency + 1 {
		get(t, clone, "/")
		<-overrun(t, clone, "/late")
	}
	if !poll.Closed(clone.Retiring()) {
		t.Error("it did not ask to be replaced")
	}
}

func TestHandlerThatWorksAfterItsAnswerGetsTheGrace(t *testing.T) {
	t.Parallel()
	u := newUpstream(t)
	clone := u.subject(t, "").clone(t)
	openStream(t, clone, "/parts?url="+u.URL+"/receipt").Close()
	if cutOff, calls := stop(t, clone), u.take(); !slices.Equal(calls, []string{"/receipt"}) || cutOff != "" {
		t.Errorf("the calls were %q, and %q was cut off", calls, cutOff)
	}
}
