package gateway

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

func TestACallCountsForItsBuyerWithoutNamingThem(t *testing.T) {
	key := func(address, token, requestID string) string {
		return string(clientKeyOf(calls.Origin{ClientAddr: []byte(address), ClientKey: []byte(token)}, requestID))
	}
	for what, holds := range map[string]bool{
		"one address is one client":           key("192.0.2.1:1", "", "a") == key("192.0.2.1:2", "", "b"),
		"two addresses are two":               key("192.0.2.1:1", "", "a") != key("192.0.2.2:1", "", "a"),
		"a token counts before an address":    key("192.0.2.1:1", "secret", "a") == key("192.0.2.2:1", "secret", "b"),
		"the token is not passed on":          !strings.Contains(key("192.0.2.1:1", "secret", "a"), "secret"),
		"unknown buyers are not taken as one": key("", "", "a") != key("", "", "b"),
	} {
		if !holds {
			t.Errorf("it is not true that %s", what)
		}
	}
}

func TestTheAnswerOfACallThatWasHungUpOnIsDropped(t *testing.T) {
	wanted, giveUp := context.WithCancel(t.Context())
	x := &Exchange{}
	x.call = &calls.Call{Wanted: wanted}
	if trouble := x.judgeCall(dispatch.Answer{}, nil); trouble != nil {
		t.Errorf("a call that is wanted got %+v", trouble)
	}
	giveUp()
	for outcome, mayHaveRun := range map[*problem]bool{nil: true, badResponse: true, hungUp: false} {
		if got := x.judgeCall(dispatch.Answer{}, outcome); got == nil || got.code != callOutOfTime.code || got.mayHaveRun != mayHaveRun {
			t.Errorf("%+v became %+v", outcome, got)
		}
	}
}

func TestDrainCutsNoCallOfAnInstanceThatHasItsGrace(t *testing.T) {
	shop := newStreamShop(t, false, Options{})
	open := func(call *calls.Call) *openStream {
		x := &Exchange{call: call}
		near, _ := net.Pipe()
		x.hangUp, x.account = newHangUp(near), shop.entry.streams.budget.open(pipeStream{near}, nil, 0)
		t.Cleanup(func() { shop.entry.streams.budget.close(x.account) })
		shop.front.openStream(x, "/", 0, 0)
		return x.stream
	}
	handedOver := func(terms chain.Terms) *openStream {
		request := abi.BeginRequest(nil, "GET", "/", "f")
		calls.AddTerms(&request, "caller", terms)
		return (&peerCall{handOver: handOver{request: request.End(nil)}}).enter(shop.front, 0)
	}
	spared := map[*openStream]bool{open(nil): false, open(&calls.Call{}): true, handedOver(chain.Terms{}): false, handedOver(chain.Terms{Finishing: true}): true}
	room := shop.entry.streams
	room.mu.Lock()
	room.drainingSince = time.Now().Add(-time.Hour)
	for s := range spared {
		s.began = room.drainingSince
		defer room.leave(s)
	}
	room.mu.Unlock()
	room.sweep()
	shop.entry.CutStreams()
	room.mu.Lock()
	defer room.mu.Unlock()
	for s, want := range spared {
		if _, got := room.open[s]; got != want {
			t.Errorf("a stream is open: %v, want %v", got, want)
		}
	}
}

func TestACallInMemoryIsAnsweredAndLeavesNothingHeld(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		g, listener := newPerfectFleet(t, img, 1).functions[0].gateway, calls.NewListener()
		defer listener.Close()
		listener.ServeDirect((&Server{listener: listener, handler: g.Handle, budget: g.budget}).ServeCall)
		caller := listener.NewCaller(manifest.Function{Name: "checkout", Calls: []string{"f"}, Timeout: time.Minute})
		send := func(path string) (io.Reader, func()) {
			answer, hangUp, err := caller.Send(t.Context(), "f", []byte("POST "+path+" HTTP/1.1\r\nHost: f\r\nContent-Length: 2\r\n\r\nhi"))
			if err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			return answer, hangUp
		}
		first, _ := send("/20ms")
		_, hangUp := send("/1ms") // which waits behind the first
		hangUp()
		answer, err := io.ReadAll(first)
		time.Sleep(time.Second)
		ran := g.directory.Load().functions["f"].Counters()
		if err != nil || !bytes.HasPrefix(answer, []byte("HTTP/1.1 200")) || ran.Answered != 1 || ran.Refused != 1 || g.budget.held.Load() != 0 || caller.Calling() {
			t.Errorf("got %q, %v; the counts are %+v, and %d bytes are held", answer, err, ran, g.budget.held.Load())
		}
	})
}
