package api

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/serve/dispatch"
)

// A deafServer does not notice that its client has hung up.
type deafServer struct{ Direct }

func (deafServer) AskInstance(context.Context, string, string, []byte) (dispatch.Answer, error) {
	time.Sleep(time.Minute)
	return dispatch.Answer{}, nil
}

func TestDirectRequestEndsWithItsTokenOnItsOwnNodeToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := &Server{config: Config{Name: "a", Direct: deafServer{}}}, time.Now()
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second, errors.New("revoked"))
		defer cancel()
		if got := s.callDirect(ctx, directCall{Node: "a", Instance: "a-1"}); time.Since(began) != time.Second || got.Error != "revoked" || got.NotRun {
			t.Errorf("after %v it ended with %+v", time.Since(began), got)
		}
		time.Sleep(time.Minute)
	})
}
