package dispatch

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// A refusedCaller answers with 502 until its calls are no longer refused.
type refusedCaller struct {
	runtime.Instance
	caller   *calls.Caller
	refusals int
}

func (r *refusedCaller) Invoke(ctx context.Context, dst, request []byte) ([]byte, error) {
	open := r.caller.Expect(ctx, request)
	open.Begin()
	defer open.End()
	if r.refusals--; r.refusals < 0 {
		return abi.AppendResponse(dst, http.StatusOK, nil, nil), nil
	}
	r.caller.Failed("seats", http.StatusTooManyRequests, "overloaded", "No room.")
	return abi.AppendResponse(dst, http.StatusBadGateway, nil, nil), nil
}

func TestNewInstanceOutlastsRefusalsOfItsSamplesCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fn := manifest.New("checkout")
		fn.Calls = []string{"seats"}
		process := &refusedCaller{caller: calls.NewListener().NewCaller(fn), refusals: 2 * instances.SampleTries}
		if took, err := prove(t.Context(), process, fn, nil, 1); err != nil || took != 0 {
			t.Errorf("the sample took %v: %v", took, err)
		}
		process.refusals = 30
		if _, err := prove(t.Context(), process, fn, nil, 1); err == nil || !strings.Contains(err.Error(), "seats got 429 overloaded") {
			t.Errorf("with a callee that stays out of reach: %v", err)
		}
	})
}
