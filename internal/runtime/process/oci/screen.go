package oci

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/outbound"
)

const dialTimeout = 30 * time.Second

type screenKey struct{}

// FetchBehind returns a Fetch whose connections pass a screen, wherever a registry redirects them.
func FetchBehind(screen outbound.Screen) func(context.Context, *manifest.Function, []byte, runtime.Progress) (runtime.Artifact, func(), error) {
	return func(ctx context.Context, fn *manifest.Function, packed []byte, progress runtime.Progress) (runtime.Artifact, func(), error) {
		return Fetch(context.WithValue(ctx, screenKey{}, screen), fn, packed, progress)
	}
}

var screened = func() *http.Transport {
	transport := remote.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		screen, _ := ctx.Value(screenKey{}).(outbound.Screen)
		return (&net.Dialer{Timeout: dialTimeout, Control: screen.Control("")}).DialContext(ctx, network, address)
	}
	return transport
}()
