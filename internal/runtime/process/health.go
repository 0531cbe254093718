package process

import (
	"context"
	"net/http"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// FailsReady implements runtime.Patient.
func (in *instance) FailsReady(deadline time.Time) bool {
	response, _, err := in.client.do(context.Background(), nil, in.fn.ReadyRequest(), deadline)
	return err == nil && abi.StatusOf(response) >= http.StatusInternalServerError
}

// AwaitsPermit implements runtime.Patient.
func (in *instance) AwaitsPermit() time.Duration { return in.calls.AwaitsPermit() }
