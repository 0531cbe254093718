package wasm_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestCloneOfARevisionWithNoStatedAgeDoesNotServeAfterItsReloadFailed(t *testing.T) {
	u := newUpstream(t)
	s := u.aged(t, "ticker", time.Minute)
	for _, c := range []struct {
		mode          manifest.CloneMode
		status        int
		stale, starts bool
	}{
		{manifest.CloneImplied, http.StatusOK, false, true},
		{manifest.CloneImplied, http.StatusServiceUnavailable, false, false},
		{manifest.CloneImplied, http.StatusServiceUnavailable, true, true},
		{manifest.CloneOn, http.StatusServiceUnavailable, false, true},
	} {
		spec := s.spec()
		spec.Function.Clone.Mode = c.mode
		if c.stale {
			spec.Function.StaleHosts = spec.Function.BackgroundHosts
		}
		u.status.Store(int32(c.status))
		clone, err := wasmtest.Runtime().Clone(t.Context(), spec)
		if err == nil {
			clone.Kill()
		}
		if c.starts != (err == nil) || err != nil && !strings.Contains(fmt.Sprint(err), "has no max_age") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
