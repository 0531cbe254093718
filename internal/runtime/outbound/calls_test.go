package outbound

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/calls"
)

func TestSpellingsOfAFunctionsAddress(t *testing.T) {
	type calleeKey struct{}
	listener, pool := calls.NewListener(), NewPool()
	defer pool.Close()
	gateway := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, "reached ", r.Context().Value(calleeKey{}))
		}),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, calleeKey{}, conn.(*calls.Conn).Callee)
		},
	}
	go gateway.Serve(listener)
	defer gateway.Close()

	fn := manifest.New("checkout")
	fn.Calls, fn.AllowHosts = []string{"pricing"}, []string{"*.internal"}
	rules := Rules{AllowHosts: fn.ReachableHosts(), MaxBodyBytes: fn.MaxBodyBytes, Caller: listener.NewCaller(fn)}
	for address, want := range map[string]string{
		"http://pricing.forktree.internal/":      "reached pricing",
		"http://Pricing.Forktree.Internal.:80/":  "reached pricing",
		"http://pricing.forktree.internal:8080/": "with no port",
		"https://pricing.forktree.internal/":     "at http://pricing.forktree.internal/",
		"http://ledger.forktree.internal/":       "add it to calls",
	} {
		answer, err := pool.Do(t.Context(), rules, abi.AppendRequest(nil, http.MethodGet, address, "", nil, nil))
		if got := fmt.Sprintf("%s %v", answer, err); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", address, got, want)
		}
	}
}
