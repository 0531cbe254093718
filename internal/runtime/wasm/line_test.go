package wasm_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	goruntime "runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

// A witness is a server that guests call, and so the judge of what has run.
type witness struct {
	*httptest.Server
	calls   sync.Map // by path
	entered chan struct{}
	leave   chan struct{} // a call to /wait lasts until this is closed
}

func newWitness(t *testing.T, s *subject) *witness {
	w := &witness{entered: make(chan struct{}, 1), leave: make(chan struct{})}
	w.Server = httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if _, again := w.calls.LoadOrStore(r.URL.Path, true); again {
			t.Errorf("%s ran twice", r.URL.Path)
		}
		if r.URL.Path == "/wait" {
			w.entered <- struct{}{}
			select {
			case <-w.leave:
			case <-r.Context().Done():
			}
		}
		fmt.Fprint(out, r.URL.Path)
	}))
	t.Cleanup(w.Close)
	s.fn.AllowHosts = []string{w.Listener.Addr().String()}
	return w
}

func (w *witness) uri(path string) string { return "/fetch?url=" + w.URL + path }

func (w *witness) saw(path string) bool { _, ok := w.calls.Load(path); return ok }

func inLine(clone runtime.Instance, uri string, body []byte, patience time.Duration) (string, error) {
	request := abi.AppendRequest(nil, "POST", uri, "test", nil, body)
	answer, _, err := clone.(runtime.Pipeliner).InvokePipelined(context.Background(), nil, request, patience)
	if err != nil {
		return "", err
	}
	response, err := abi.ParseResponse(answer.Head)
	return string(response.Body), err
}

func startInLine(clone runtime.Instance, uri string) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := inLine(clone, uri, nil, patience)
		outcome <- err
	}()
	return outcome
}

func TestFollowerLeavesASlowRequestWithoutRunning(t *testing.T) {
	s := unruly(t)
	w := newWitness(t, &s)
	clone := s.clone(t)
	slow := startInLine(clone, w.uri("/wait"))
	<-w.entered
	if _, err := inLine(clone, w.uri("/left"), nil, time.Millisecond); !errors.Is(err, runtime.ErrOccupied) {
		t.Fatalf("the follower got %v", err)
	}
	close(w.leave)
	if err := <-slow; err != nil {
		t.Fatal(err)
	}
	if got, err := inLine(clone, w.uri("/next"), nil, patience); got != "/next" || w.saw("/left") {
		t.Fatalf("the next request got %q and %v; the one that left ran: %v", got, err, w.saw("/left"))
	}
}

// The one in the middle leaves, which must give no other a lane.
func TestFollowersRunInTurnThoughOneLeaves(t *testing.T) {
	s := unruly(t)
	w := newWitness(t, &s)
	clone := s.clone(t)
	outcomes := []<-chan error{startInLine(clone, w.uri("/wait"))}
	<-w.entered
	for i := range pool.MostFollowers {
		if i == pool.MostFollowers/2 {
			if _, err := inLine(clone, w.uri("/left"), nil, time.Millisecond); !errors.Is(err, runtime.ErrOccupied) {
				t.Fatalf("the one with no patience got %v", err)
			}
		}
		outcomes = append(outcomes, startInLine(clone, w.uri(fmt.Sprint("/", i))))
		eventually(t, "it follows those before it", func() bool { return wasm.Followers(clone) == i+1 })
	}
	if _, err := inLine(clone, w.uri("/left"), nil, patience); !errors.Is(err, runtime.ErrOccupied) {
		t.Fatalf("one too many got %v", err)
	}
	close(w.leave)
	for i, outcome := range outcomes {
		if err := <-outcome; err != nil {
			t.Errorf("request %d got %v", i, err)
		}
	}
	if w.saw("/left") || wasm.Followers(clone) != 0 {
		t.Errorf("one that left ran: %v; %d still follow", w.saw("/left"), wasm.Followers(clone))
	}
}

func TestAWaitInLineIsNoUseOfTheInstance(t *testing.T) {
	clone := unruly(t).clone(t)
	syscall.Kill(clone.PID(), syscall.SIGSTOP)
	defer clone.Kill()
	eventually(t, "it has stopped", func() bool { return processState(clone.PID()) == "T" })
	wasm.HoldLane(clone)
	request := abi.AppendRequest(nil, "GET", "/", "test", nil, nil)
	_, took, err := clone.(runtime.Pipeliner).InvokePipelined(t.Context(), nil, request, time.Millisecond)
	if !errors.Is(err, runtime.ErrOccupied) || took != 0 {
		t.Errorf("got %v, having had the instance for %v", err, took)
	}
}

func TestFollowerOfARequestThatDiesHasNotStarted(t *testing.T) {
	s := unruly(t)
	w := newWitness(t, &s)
	clone := s.clone(t)
	first := startInLine(clone, w.uri("/wait"))
	<-w.entered
	follower := startInLine(clone, w.uri("/follower"))
	time.Sleep(20 * time.Millisecond) // either order must give the same outcome
	clone.Kill()
	if a, b := <-first, <-follower; !errors.Is(a, runtime.ErrCrashed) || !errors.Is(b, runtime.ErrNotStarted) {
		t.Fatalf("the first got %v, and its follower %v", a, b)
	}
}

func TestAnswerOutOfTurnIsNeverPassedOn(t *testing.T) {
	s := unruly(t)
	w := newWitness(t, &s)
	clone := s.clone(t)
	wasm.SendStray(clone, abi.AppendRequest(nil, "GET", w.uri("/wait"), "test", nil, nil))
	<-w.entered
	mine := startInLine(clone, w.uri("/mine"))
	time.Sleep(20 * time.Millisecond) // either order must give the same outcome
	close(w.leave)
	if err := <-mine; !errors.Is(err, runtime.ErrCrashed) && (!errors.Is(err, runtime.ErrNotStarted) || w.saw("/mine")) {
		t.Fatalf("got %v", err)
	}
	awaitGone(t, clone)
}

// More callers than lanes mix requests that fit the pipe, that do not, that call out and that
// make much garbage, with little patience, while it is frozen and then killed.
func TestEachRequestInLineGetsItsOwnAnswerOrHasNotRun(t *testing.T) {
	s := unruly(t)
	for _, s.fn.Concurrency = range []int{1, 8} {
		t.Run(fmt.Sprint("lanes=", s.fn.Concurrency), func(t *testing.T) { checkAnswersInLine(t, s) })
	}
}

func checkAnswersInLine(t *testing.T, s subject) {
	w := newWitness(t, &s)
	var ids, answered, left atomic.Int64
	var unrun sync.Map
	call := func(clone runtime.Instance, random *rand.Rand) error {
		path := fmt.Sprint("/r", ids.Add(1))
		uri, want, body := path, "POST test "+path+"\n", ""
		switch draw := random.IntN(100); {
		case draw < 40:
			uri, want = w.uri(path), path
		case draw < 50:
			body = strings.Repeat(path, random.IntN(20_000))
		case draw < 52:
			uri, want = "/garbage?kb=40000", ""
		}
		got, err := inLine(clone, uri, []byte(body), time.Duration(random.IntN(3000))*time.Microsecond)
		switch {
		case err == nil && got != want+body:
			t.Errorf("%s was answered with %.60q", uri, got)
		case err == nil:
			answered.Add(1)
		case errors.Is(err, runtime.ErrOccupied):
			left.Add(1)
			unrun.Store(path, err)
			return nil
		case errors.Is(err, runtime.ErrNotStarted):
			unrun.Store(path, err)
		}
		return err
	}
	for round := range uint64(20) {
		clone := s.clone(t)
		var callers sync.WaitGroup
		for caller := range uint64(s.fn.Lanes()) + 1 + round%pool.MostFollowers {
			callers.Go(func() {
				for random := rand.New(rand.NewPCG(round, caller)); call(clone, random) == nil; {
				}
			})
		}
		for range 2 {
			goal := answered.Load() + 50
			eventually(t, "more are answered", func() bool { return answered.Load() > goal })
			syscall.Kill(clone.PID(), syscall.SIGSTOP)
			time.Sleep(5 * time.Millisecond)
			syscall.Kill(clone.PID(), syscall.SIGCONT)
		}
		time.Sleep(time.Duration(round) * 200 * time.Microsecond)
		syscall.Kill(clone.PID(), syscall.SIGKILL)
		callers.Wait()
	}
	unrun.Range(func(path, err any) bool {
		if w.saw(path.(string)) {
			t.Errorf("%s ran, though it ended with %q", path, err)
		}
		return true
	})
	t.Logf("%d were answered, and %d left the line", answered.Load(), left.Load())
}

// A worker may stop between seeing a request in its queue and taking it. Meanwhile
// that one leaves, a second is sent, and a third follows it.
func TestAnswersKeepTheirOrderWhereverAWorkerStops(t *testing.T) {
	s := unruly(t)
	var clones sync.WaitGroup
	for range 4 {
		clone := s.clone(t)
		var over atomic.Bool
		for caller := range 3 {
			clones.Go(func() {
				for i := 0; !over.Load(); i++ {
					path := fmt.Sprint("/", caller, "-", i)
					switch got, err := inLine(clone, path, nil, rand.N(200*time.Microsecond)); {
					case errors.Is(err, runtime.ErrOccupied):
						goruntime.Gosched()
					case got != "POST test "+path+"\n":
						t.Errorf("%s was answered with %q and %v", path, got, err)
						return
					}
				}
			})
		}
		clones.Go(func() {
			defer over.Store(true)
			for end := time.Now().Add(3 * time.Second); time.Now().Before(end) && !t.Failed(); {
				syscall.Kill(clone.PID(), syscall.SIGSTOP)
				time.Sleep(300 * time.Microsecond)
				syscall.Kill(clone.PID(), syscall.SIGCONT)
				time.Sleep(rand.N(300 * time.Microsecond))
			}
		})
	}
	clones.Wait()
}

func TestFollowerAtAnInstanceThatStallsBetweenRequestsHasNotStarted(t *testing.T) {
	s := unruly(t)
	s.fn.Timeout = 200 * time.Millisecond
	clone := s.clone(t)
	syscall.Kill(clone.PID(), syscall.SIGSTOP)
	eventually(t, "it has stopped", func() bool { return processState(clone.PID()) == "T" })
	followed, answer := wasm.HoldLane(clone)
	follower := startInLine(clone, "/")
	eventually(t, "the follower is in line", followed)
	answer()
	if err := <-follower; !errors.Is(err, runtime.ErrNotStarted) || !strings.Contains(err.Error(), "stalled") {
		t.Fatalf("the follower got %v", err)
	}
	awaitGone(t, clone)
}
