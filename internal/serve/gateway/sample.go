package gateway

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

// AskRunning sends a start's request to any instance in the fleet. It returns nil unless a whole answer comes.
func (f *Function) AskRunning(ctx context.Context, request []byte) []byte {
	spec := f.spec.Load()
	ctx = calls.WithTerms(ctx, chain.Terms{Left: spec.Timeout, Starting: true}, 0)
	answer, trouble := f.place(ctx, nil, exchange.Request{Head: request}, route.Client, time.Now().Add(spec.Deadline), false)
	if answer.Body != nil {
		answer.Body.Close()
	}
	if trouble != nil || answer.Body != nil {
		return nil
	}
	return answer.Response
}
