package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/calls"
)

func TestACallInMemoryIsAnsweredAndLeavesNothingHeld(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		f, listener := newPerfectFleet(t, img, 1).functions[0], calls.NewListener()
		defer listener.Close()
		g := f.gateway
		listener.ServeDirect((&Server{handler: g.Handle, budget: g.budget, log: slog.Default()}).serveDirect)
		caller := listener.NewCaller(manifest.Function{Name: "checkout", Calls: []string{"f"}, Timeout: time.Minute})
		send := func(ctx context.Context, uri string, header http.Header, refusal error) (abi.Response, error) {
			call := calls.Direct{Caller: caller, Callee: "f", Method: "POST", URI: uri, Host: "f", Header: header, Body: []byte("hi"), Take: func(int) error { return refusal }}
			return call.Send(ctx)
		}

		go func() {
			answer, err := send(t.Context(), "/20ms", nil, nil)
			if header := abi.HTTPHeader(answer.Header); err != nil || string(answer.Body) != "/20ms" || header.Get("Content-Length") != "5" || header[InstanceHeader] == nil {
				t.Errorf("got %+v, %v", answer, err)
			}
		}()
		synctest.Wait()
		impatient, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := send(impatient, "/1ms", nil, nil); err != context.DeadlineExceeded {
			t.Errorf("one that was given up in the queue ended with %v", err)
		}
		tooLong := errors.New("too long")
		if _, err := send(t.Context(), "/1ms", nil, tooLong); err != tooLong {
			t.Errorf("one whose answer was not taken ended with %v", err)
		}
		if answer, _ := send(t.Context(), "/?a b", nil, nil); answer.Status != http.StatusBadRequest {
			t.Errorf("a target with a space got %d", answer.Status)
		}
		if answer, _ := send(t.Context(), "/1ms", http.Header{"A": {strings.Repeat("x", maxHeaderBytes)}}, nil); answer.Status != http.StatusRequestHeaderFieldsTooLarge {
			t.Errorf("a long header got %d", answer.Status)
		}
		synctest.Wait()
		if ran := f.Counters(); ran.Answered != 2 || ran.Refused != 1 || g.budget.held.Load() != 0 || len(g.budget.accounts) != 0 || caller.Calling() {
			t.Errorf("the counts are %+v, and %d bytes are held", ran, g.budget.held.Load())
		}
	})
}
