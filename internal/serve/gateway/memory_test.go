package gateway

import (
	"bytes"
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
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/panics"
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

// sendLarge makes a call in memory whose body is too large to be read whole, and gives its exchange to handle.
func sendLarge(t *testing.T, body []byte, handle func(*Exchange)) error {
	spec, err := manifest.Parse("forktree.yaml", []byte("{name: f, runtime: process, command: [f], port: 8080, ready: /}"))
	if err != nil {
		t.Fatal(err)
	}
	s := &Server{budget: newBudget(DefaultMemory), log: slog.New(slog.DiscardHandler), handler: func(x *Exchange) {
		if x.upload != nil {
			t.Error("the request began with another's upload")
		}
		x.encoded = x.encoded[:0]
		if trouble := x.receiveBody(&spec, sender{}); trouble != nil || x.upload == nil {
			t.Fatalf("the body is no upload: %v", trouble)
		}
		handle(x)
	}}
	_, err = s.serveDirect(t.Context(), &calls.Direct{Method: "POST", URI: "/", Host: "f", Body: body, Take: func(int) error { return nil }})
	return err
}

func TestACallInMemoryMayBeAnUpload(t *testing.T) {
	body := bytes.Repeat([]byte("0123456"), exchange.WholeBytes/4)
	for _, readsAll := range []bool{true, false} {
		err := sendLarge(t, body, func(x *Exchange) {
			x.upload.setPatience(uploadPatience)
			got := bytes.Clone(x.encoded)
			for more := readsAll; more; {
				piece, err := x.upload.Next()
				got, more = append(got, piece...), err == nil
			}
			if readsAll && !bytes.Equal(got, body) {
				t.Errorf("the function read %d other bytes", len(got))
			}
			x.endStream()
			x.answerWithTrailer(abi.Response{Status: http.StatusOK}, nil, nil)
		})
		if err != nil {
			t.Errorf("reading all (%v), the call failed: %v", readsAll, err)
		}
	}
}

func TestAPanicLeavesItsUploadToNoOtherRequest(t *testing.T) {
	for range 20 {
		if err := sendLarge(t, make([]byte, 2*exchange.WholeBytes), func(*Exchange) { panic(panics.ErrOnPurpose) }); err != errCallFailed {
			t.Fatalf("the call ended with %v", err)
		}
	}
}
