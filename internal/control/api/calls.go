package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/calendar"
)

// operatorCaller is the Forktree-Caller of a request by way of apiv1.InvokePath. No function can have that name.
const operatorCaller = "forktree.invoke"

func (s *Server) invoke(w http.ResponseWriter, r *http.Request) {
	function := r.PathValue("function")
	priority := s.config.Catalog.View().Functions[function].Spec.Priority
	caller := s.config.Calls.NewCaller(manifest.Function{Name: operatorCaller, Calls: []string{function}, Priority: priority})
	conn, err := caller.Dial(r.Context(), function)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	defer conn.Close()
	defer context.AfterFunc(r.Context(), func() { conn.Close() })()
	_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/2 always is
	// Whoever parses a message sees if it was cut short.
	sending.Go(func() { _, _ = io.Copy(conn, r.Body) })
	_, _ = io.Copy(w, conn)
}

func warnOfMissingCallees(view *catalog.View, fn manifest.Function, warn func(string)) {
	for _, callee := range fn.Calls {
		if _, deployed := view.Functions[callee]; !deployed && callee != fn.Name {
			warn(fmt.Sprintf("calls lists %s, which is not deployed; until it is, calls to it get 404", callee))
		}
	}
}

// unscheduledCallees warns of the functions that a window's sale will reach, and that no window covers as it opens.
func unscheduledCallees(view *catalog.View, function string, w calendar.Window) (warnings []string) {
	covers := func(other calendar.Window) bool { return !other.Start.After(w.Start) && other.End.After(w.Start) }
	for _, callee := range view.Functions[function].Spec.Calls {
		if callee != function && !slices.ContainsFunc(view.Functions[callee].Windows, covers) {
			warnings = append(warnings, fmt.Sprintf("%s calls %s, which has no window then, and will scale only as requests come", function, callee))
		}
	}
	return warnings
}
