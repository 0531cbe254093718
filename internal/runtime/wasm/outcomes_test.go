package wasm_test

import (
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime/reads"
)

func TestStatementThatFailsAtStartUpIsOnRecord(t *testing.T) {
	r := startCallerRig(t)
	ctx, record := reads.WithRecord(t.Context())
	fn := r.function("START", "SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(30)")
	if _, closer, err := r.runtime.Warm(ctx, fn, r.module, nil); err == nil {
		closer.Close()
	}
	if said := record.Outages(); !strings.Contains(said, "orders failed during the warm-up (SQLSTATE 57014)") {
		t.Errorf("the outages are %q", said)
	}
}
