package process_test

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

func TestCloneOfARevisionWithNoStatedAgeDoesNotServeWhileItsHostIsDown(t *testing.T) {
	t.Parallel()
	var host *httptest.Server
	p := newProvider(t, func(server *httptest.Server) { host = server; server.Start() }, nil)
	s := mustDeployShop(t, p, `every(2, lambda: fetch("/price"))`)
	start := func(mode manifest.CloneMode) error {
		s.fn.Clone.Mode = mode
		clone, err := s.startAfter(2 * time.Second)
		if err == nil {
			clone.Kill()
		}
		return err
	}
	if err := start(manifest.CloneImplied); err != nil {
		t.Errorf("with the host up: %v", err)
	}
	host.Close()
	if err := start(manifest.CloneImplied); err == nil || !strings.Contains(err.Error(), "has no max_age") {
		t.Errorf("with the host down: %v", err)
	}
	if err := start(manifest.CloneOn); err != nil {
		t.Errorf("with the author's word on its age: %v", err)
	}
}
