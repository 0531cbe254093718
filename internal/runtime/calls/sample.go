package calls

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A sample that fails because a callee was out of reach says nothing against its program, and is sent again.
// See journal/decisions/samples-whose-calls-fail.md.

const firstPause, longestPause = 50 * time.Millisecond, 2 * time.Second

// A Failure is a call that was answered with an error. Its methods may be called on nil.
type Failure struct {
	callee string
	status int
	why    string
}

// Passing reports whether the callee was out of reach, which need not last. It may be the callee that says so, of a call of its own.
func (f *Failure) Passing() bool {
	if f == nil {
		return false
	}
	switch f.status {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

// Explain adds the call to the error of the sample that made it.
func (f *Failure) Explain(err error) error {
	if f == nil || err == nil {
		return err
	}
	return fmt.Errorf("%w; its call to %s got %d %s", err, f.callee, f.status, strings.TrimSuffix(f.why, "."))
}

type failureKey struct{}

// Failed tells the samples that are open of a call that has failed. Call it before the program can read the answer.
// code and detail are empty if that is the callee's own.
func (c *Caller) Failed(callee string, status int, code, detail string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.open {
		if r.failure == nil || r.failure.Load().Passing() {
			continue
		}
		why := "from that function itself"
		if code != "" {
			why = code + ": " + detail
		}
		r.failure.Store(&Failure{callee, status, why})
	}
}

// SendSample runs send, which must give its context to the instance along with the sample. It does so again while that is answered with
// 5xx after a passing failure, for chain.StartPatience or until ctx ends. It returns the last try's answer, and any call that failed in it.
func SendSample(ctx context.Context, send func(context.Context) ([]byte, error)) ([]byte, *Failure, error) {
	patience, cancel := context.WithTimeout(ctx, chain.StartPatience)
	defer cancel()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		var noted atomic.Pointer[Failure]
		encoded, err := send(context.WithValue(ctx, failureKey{}, &noted))
		failure := noted.Load()
		if err != nil || !failure.Passing() {
			return encoded, failure, failure.Explain(err)
		}
		if answer, _ := abi.ParseResponse(encoded); answer.Status < http.StatusInternalServerError || !poll.Sleep(patience, pause) {
			return encoded, failure, nil
		}
	}
}
