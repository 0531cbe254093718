package oci

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
)

// maxConfigBytes bounds an image's configuration, which is read whole.
const maxConfigBytes = 16 << 20

// tlsOnly sends nothing in the clear but to loopback, and to the hosts that are excused. The
// library turns to HTTP for a private address whose TLS fails, which anybody on the path can cause.
type tlsOnly struct{ excused []string }

func (t tlsOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	to := request.URL
	address, _ := netip.ParseAddr(to.Hostname()) // a name is no loopback address
	if to.Scheme == "https" || to.Hostname() == "localhost" || address.IsLoopback() || slices.Contains(t.excused, to.Host) {
		return remote.DefaultTransport.RoundTrip(request)
	}
	if request.Body != nil {
		request.Body.Close()
	}
	return nil, fmt.Errorf("plain HTTP would let anybody on the way read the login and change the image; give %s a certificate that the node trusts, "+
		"or accept that in the manifest with `insecure_registries: [%[1]q]`", to.Host)
}

// fromRegistry uses the node's own credential files if the client had none.
func fromRegistry(ctx context.Context, reference string, credentials []byte, insecure []string) (source, error) {
	ref, err := parse(reference)
	if err != nil {
		return source{}, err
	}
	login := remote.WithAuthFromKeychain(authn.DefaultKeychain)
	if len(credentials) > 0 {
		var config authn.AuthConfig
		if err := json.Unmarshal(credentials, &config); err != nil {
			return source{}, errors.New("the client's credentials cannot be read")
		}
		login = remote.WithAuth(authn.FromConfig(config))
	}
	// What is pinned is what the tag names, which may be an index of several platforms.
	named, err := remote.Get(ref, login, remote.WithContext(ctx), remote.WithPlatform(platform), remote.WithTransport(tlsOnly{insecure}))
	if refusal, ok := errors.AsType[*transport.Error](err); ok && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden) {
		err = fmt.Errorf("%w; check its name, and run `docker login %s`", err, ref.Context().RegistryStr())
	}
	if err != nil {
		return source{}, err
	}
	img, err := named.Image()
	if err != nil {
		return source{}, err
	}
	s := source{digest: named.Digest}
	manifest, err := img.Manifest()
	if err != nil {
		return source{}, err
	}
	if size := manifest.Config.Size; size < 0 || size > maxConfigBytes {
		return source{}, fmt.Errorf("its configuration has %d bytes, and may have %d", size, maxConfigBytes)
	}
	if s.config, err = img.ConfigFile(); err != nil {
		return source{}, err
	}
	for _, described := range manifest.Layers {
		blob, err := img.LayerByDigest(described.Digest)
		if err != nil {
			return source{}, err
		}
		s.layers = append(s.layers, layer{described.Size, blob.Compressed})
	}
	return s, nil
}
