package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/exchange/exchangetest"
)

// A hall is a runtime of servers. Each request occupies a worker until its answer has ended, unless there are none.
type hall struct {
	*freezer
	t                *testing.T
	pool             *Pool
	workers, threads int
	feeds            chan *io.PipeWriter // of the answers to /download
}

type hallServer struct {
	runtime.Instance
	hall    *hall
	workers chan struct{}
}

func (h *hall) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	in, err := h.freezer.Clone(ctx, spec)
	return hallServer{in, h, make(chan struct{}, cmp.Or(h.workers, 1<<20))}, err
}

func (s hallServer) Probe(deadline time.Time) (int, bool) {
	select {
	case s.workers <- struct{}{}:
		<-s.workers
		return s.hall.threads, true
	case <-time.After(time.Until(deadline)):
	case <-s.Gone():
	}
	return s.hall.threads, false
}

type workersBody struct {
	*exchangetest.Pipe
	leave func()
}

// noticeTime is how long a handler goes on after its client has left.
const noticeTime = 300 * time.Millisecond

func (b workersBody) Close() {
	b.Pipe.Close()
	b.leave()
}

func (s hallServer) Exchange(ctx context.Context, dst []byte, r exchange.Request) (exchange.Answer, error) {
	select {
	case s.workers <- struct{}{}:
	case <-time.After(time.Millisecond):
		s.hall.t.Error("a request was given to a server with no free worker")
		return exchange.Answer{}, runtime.ErrTimeout
	}
	body := workersBody{exchangetest.NewPipe(), sync.OnceFunc(func() { <-s.workers })}
	switch asked, _ := abi.ParseRequest(r.Head); asked.URI {
	case "/events":
		leave := body.leave
		body.leave = func() { time.AfterFunc(noticeTime, leave) }
		return exchange.Answer{Head: abi.AppendResponse(dst, 200, http.Header{"Content-Type": {abi.EventStream}}, nil), Body: body}, nil
	case "/download":
		s.hall.feeds <- body.Writer
		return exchange.Answer{Head: abi.AppendResponse(dst, 200, nil, nil), Body: body}, nil
	}
	defer body.Close()
	if r.Body != nil {
		defer context.AfterFunc(ctx, r.Body.Close)()
		if _, err := exchange.Gather(r.Head, 0, r.Body, 1<<20); err != nil {
			return exchange.Answer{}, runtime.ErrBadResponse
		}
	}
	time.Sleep(time.Millisecond)
	return exchange.Answer{Head: abi.AppendResponse(dst, 200, nil, nil)}, nil
}

func inHall(t *testing.T, h hall, lanes, rights int, test func(*testing.T, *hall)) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		h.freezer, h.t, h.feeds = newFreezer(t, img, rights), t, make(chan *io.PipeWriter, 1)
		h.node.Runtime, h.node.Spares = &h, false
		source := serverSource("room", 1)
		source.Function.Concurrency = lanes
		h.pool = h.serving(source, rights)
		test(t, &h)
		h.pool.Shutdown()
		time.Sleep(time.Minute)
		h.pool.Close()
		if p := h.pool; len(p.streamLanes) != 0 || p.rules.Counts() != atRest {
			t.Errorf("the pool still counts %v and %+v", p.streamLanes, p.rules.Counts())
		}
	})
}

func (h *hall) try(client fair.Client, uri string, body exchange.Body) (Answer, error) {
	request := exchange.Request{Head: abi.AppendRequest(nil, "GET", uri, "", nil, nil), Body: body, Length: exchange.UnknownLength}
	if !h.pool.ProspectFor(context.Background(), client).Admitted {
		return Answer{}, ErrOverShare
	}
	return h.pool.Exchange(h.t.Context(), client, nil, request, time.Now().Add(time.Second), false)
}

func (h *hall) get(client fair.Client, uri string) Answer {
	h.t.Helper()
	answer, err := h.try(client, uri, nil)
	if err != nil {
		h.t.Fatalf("%s: %v", uri, err)
	}
	synctest.Wait()
	return answer
}

// endOf returns a channel that gets how a body has ended.
func endOf(body exchange.Body) chan error {
	end := make(chan error, 1)
	go func() {
		_, err := exchange.Gather(make([]byte, 4), 0, body, 1<<30)
		end <- err
	}()
	return end
}

func TestStreamsOfAnEventLoopLeaveItsLaneFreeAndClaimByTheirNumber(t *testing.T) {
	for _, threads := range []int{0, 12} {
		inHall(t, hall{threads: threads}, 1, 1, func(t *testing.T, h *hall) {
			for client := range fair.Client(manifest.MaxStreams / 2) {
				h.get(client, "/events")
			}
			time.Sleep(time.Minute)
			for range 20 {
				h.get(0, "/position")
			}
			if s := h.pool.Status(); s.Claimed != 0.5 || s.Service > time.Millisecond {
				t.Errorf("half of the places claim %v instances, at a service time of %v", s.Claimed, s.Service)
			}
			before, _ := h.pool.Outlook()
			for client := range fair.Client(manifest.MaxStreams / 2) {
				h.get(client, "/events")
			}
			if after, _ := h.pool.Outlook(); before != 0 || after <= pool.SlowRequest {
				t.Errorf("the node quotes %v while it has places, and %v without", before, after)
			}
			h.get(0, "/position")
		})
	}
}

func TestStreamsKeepTheLanesOfWorkersThatTheyOccupy(t *testing.T) {
	for _, c := range []struct{ lanes, workers int }{{1, 1}, {4, 4}, {1, 3}} {
		inHall(t, hall{workers: c.workers, threads: c.workers}, c.lanes, 1, func(t *testing.T, h *hall) {
			var streams []exchange.Body
			for client := range fair.Client(c.workers) {
				streams = append(streams, h.get(client, "/events").Body)
			}
			for i, stream := range streams {
				if _, err := h.try(100, "/position", nil); err != ErrBusy || h.pool.Status().Claimed < 1 {
					t.Errorf("%+v: a request to a full server gave %v, and %v instances are claimed", c, err, h.pool.Status().Claimed)
				}
				stream.Close()
				h.get(fair.Client(200+i), "/events")
			}
			if service := h.pool.Status().Service; service > time.Millisecond {
				t.Errorf("%+v: the service time is %v", c, service)
			}
		})
	}
}

func TestStreamsGetTheirTimeWhenTheirInstanceIsRetired(t *testing.T) {
	for name, retire := range map[string]func(*Pool){
		"scale-in": func(p *Pool) { p.SetTarget(0); time.Sleep(time.Second / 2); p.SetTarget(0) },
		"release":  func(p *Pool) { p.SetSource(snapshot.ID{2}, serverSource("room", 2)) },
		"drain":    func(p *Pool) { go p.Shutdown() },
	} {
		inHall(t, hall{}, 1, 2, func(t *testing.T, h *hall) {
			ended, uploaded := endOf(h.get(0, "/events").Body), make(chan error, 1)
			go func() {
				_, err := h.try(0, "/upload", exchangetest.NewPipe())
				uploaded <- err
			}()
			time.Sleep(time.Second)
			old := h.pool.Instances()[0].ID
			retire(h.pool)
			time.Sleep(manifest.New("").StreamGrace - time.Second)
			if len(ended)+len(uploaded) > 0 {
				t.Errorf("%s: a stream was cut off early", name)
			}
			time.Sleep(2 * time.Second)
			if len(ended)+len(uploaded) < 2 || <-ended == nil || <-uploaded == nil {
				t.Errorf("%s: a stream was not aborted", name)
			}
			if slices.ContainsFunc(h.pool.Instances(), func(in Info) bool { return in.ID == old }) {
				t.Errorf("%s: the instance has outlived its streams", name)
			}
		})
	}
}

func TestScaleInSparesStreamsAndIsUndoneForThem(t *testing.T) {
	inHall(t, hall{}, 1, 2, func(t *testing.T, h *hall) {
		scale := func(instances int) {
			for range 2 {
				h.pool.SetTarget(instances)
				time.Sleep(time.Second)
			}
		}
		first := h.get(0, "/events")
		ended := endOf(first.Body)
		for _, instances := range []int{2, 1, 0, 1} {
			scale(instances)
		}
		time.Sleep(time.Hour)
		if len(ended) > 0 || h.get(0, "/position").Instance != first.Instance {
			t.Error("the instance with the stream has been replaced")
		}
	})
}

func TestSlowUploadIsNoServiceTimeAndLeavesTheLane(t *testing.T) {
	inHall(t, hall{}, 1, 1, func(t *testing.T, h *hall) {
		upload := exchangetest.NewPipe()
		go func() {
			time.Sleep(time.Minute)
			if _, err := h.try(1, "/position", nil); err != nil {
				t.Error(err)
			}
			upload.Writer.Close()
		}()
		if _, err := h.try(0, "/upload", upload); err != nil || h.pool.Status().Service > time.Millisecond {
			t.Errorf("it gave %v, and a service time of %v", err, h.pool.Status().Service)
		}
	})
}

func TestSlowReadersHoldNoLaneWithinABoundedMemory(t *testing.T) {
	inHall(t, hall{workers: 1, threads: 1}, 1, 1, func(t *testing.T, h *hall) {
		ticket := bytes.Repeat([]byte("ticket "), 3<<20/7)
		var bodies []exchange.Body
		for client := range fair.Client(nodeAheadBytes/len(ticket) + 1) {
			bodies = append(bodies, h.get(client, "/download").Body)
			go func(feed *io.PipeWriter) {
				feed.Write(ticket)
				feed.Close()
			}(<-h.feeds)
		}
		if _, err := h.try(100, "/position", nil); err != ErrBusy || h.node.readAhead.Load() > nodeAheadBytes+2*exchange.PieceBytes {
			t.Errorf("%d bytes were read ahead, and a further request gave %v", h.node.readAhead.Load(), err)
		}
		bodies[0].Close()
		for _, body := range bodies[1:] {
			if got, err := exchange.Gather(make([]byte, 4), 0, body, 1<<30); err != nil || !bytes.Equal(got[4:], ticket) {
				t.Errorf("%d bytes came: %v", len(got), err)
			}
		}
		if held := h.node.readAhead.Load(); held != 0 {
			t.Errorf("%d bytes are still counted", held)
		}
	})
}

func TestStreamThatFailsIsAbortedAndRetiresItsInstance(t *testing.T) {
	inHall(t, hall{}, 1, 1, func(t *testing.T, h *hall) {
		answer := h.get(0, "/download")
		(<-h.feeds).CloseWithError(runtime.ErrCrashed)
		if err := <-endOf(answer.Body); err != runtime.ErrCrashed || h.get(0, "/position").Instance == answer.Instance {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestOneClientsStreamsCannotKeepOthersOut(t *testing.T) {
	const lanes, hog = 8, 0
	inHall(t, hall{workers: lanes, threads: lanes}, lanes, 1, func(t *testing.T, h *hall) {
		for buyer := range fair.Client(20) {
			for err := error(nil); err == nil; {
				_, err = h.try(hog, "/events", nil)
			}
			h.get(1+buyer, "/position")
		}
	})
}

func TestReleaseAtAFullQuotaServesWhileStreamsGetTheirTime(t *testing.T) {
	inHall(t, hall{}, 1, 1, func(t *testing.T, h *hall) {
		ended := endOf(h.get(0, "/events").Body)
		next := serverSource("room", 2)
		for began := time.Now(); h.get(1, "/position").Snapshot != next.Snapshot.String(); time.Sleep(time.Second / 4) {
			if waited, grace := time.Since(began), next.Function.StreamGrace; len(ended) > 0 && waited < grace || waited > 2*grace {
				t.Fatalf("after %v the old revision serves, and %d streams have ended", waited, len(ended))
			}
			h.pool.SetSource(next.Snapshot, next)
		}
	})
}

func TestStreamsDoNotKeepRoomThatIsNeeded(t *testing.T) {
	for name, need := range map[string]func(*hall){
		"by a higher priority": func(h *hall) {
			h.pool.SetAllotment(allot.Allotment{Capped: true, Outranked: true})
			h.pool.SetTarget(0)
		},
		"for a successor": func(h *hall) {
			h.get(0, "/download")
			(<-h.feeds).CloseWithError(runtime.ErrTimeout)
		},
	} {
		inHall(t, hall{}, 1, 1, func(t *testing.T, h *hall) {
			ended := endOf(h.get(0, "/events").Body)
			need(h)
			time.Sleep(time.Second)
			if len(ended) == 0 {
				t.Errorf("a stream keeps room that is needed %s", name)
			}
		})
	}
}

func TestServerWithFewerWorkersThanLanesGetsNoRequestWhileStreamsHaveThemAll(t *testing.T) {
	inHall(t, hall{workers: 2, threads: 2}, 8, 1, func(t *testing.T, h *hall) {
		first := h.get(0, "/events")
		h.get(1, "/events")
		if _, err := h.try(2, "/position", nil); err != ErrBusy || h.pool.Status().Claimed != 1 {
			t.Errorf("a request gave %v, and %v instances are claimed", err, h.pool.Status().Claimed)
		}
		first.Body.Close()
		h.get(3, "/position")
	})
}
