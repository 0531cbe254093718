package gateway

import (
	"context"
	"strings"
	"testing"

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
