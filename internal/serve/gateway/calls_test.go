package gateway

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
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
