package oci

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
)

// maxConfigBytes bounds an image's configuration, which is read whole.
const maxConfigBytes = 16 << 20

// tlsOnly sends nothing in the clear but to loopback, and to the hosts that are excused. The
// library turns to HTTP for a private address whose TLS fails, which anybody on the path can cause.
type tlsOnly struct{ excused []string }

func (t tlsOnly) excuses(to *url.URL) bool {
	address, _ := netip.ParseAddr(to.Hostname()) // a name is no loopback address
	return to.Hostname() == "localhost" || address.IsLoopback() || slices.Contains(t.excused, to.Host)
}

func (t tlsOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	to := request.URL
	if to.Scheme == "https" || t.excuses(to) {
		return screened.RoundTrip(request)
	}
	if request.Body != nil {
		request.Body.Close()
	}
	return nil, fmt.Errorf("plain HTTP would let anybody on the way read the login and change the image; give %s a certificate that the node trusts, "+
		"or accept that in the manifest with `insecure_registries: [%[1]q]`", to.Host)
}

// pullImage returns the image that was named, or this platform's from the index that was.
func pullImage(ctx context.Context, puller *remote.Puller, repository name.Repository, named *remote.Descriptor) (v1.Image, error) {
	get := func(d v1.Descriptor) (*remote.Descriptor, error) {
		if d.Digest == named.Digest {
			return named, nil
		}
		return puller.Get(ctx, repository.Digest(d.Digest.String()))
	}
	d, err := imageIn(named.Descriptor, func(d v1.Descriptor) (*v1.IndexManifest, error) {
		index, err := get(d)
		if err != nil {
			return nil, err
		}
		return v1.ParseIndexManifest(bytes.NewReader(index.Manifest))
	})
	if err != nil {
		return nil, err
	}
	image, err := get(d)
	if err != nil {
		return nil, err
	}
	return image.Image()
}

// fromRegistry uses the node's own credential files if the client had none.
func fromRegistry(ctx context.Context, reference string, credentials []byte, insecure []string) (source, error) {
	ref, err := parse(reference)
	if err == nil && (tlsOnly{insecure}).excuses(&url.URL{Host: ref.Context().RegistryStr()}) {
		ref, err = parse(reference, name.Insecure) // or the library would not try HTTP
	}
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
	puller, err := remote.NewPuller(login, remote.WithContext(ctx), remote.WithTransport(&privateHosts{next: tlsOnly{insecure}}))
	if err != nil {
		return source{}, err
	}
	// What is pinned is what the tag names, which may be an index of several platforms.
	named, err := puller.Get(ctx, ref)
	if refusal, ok := errors.AsType[*transport.Error](err); ok && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden) {
		err = fmt.Errorf("%w; check its name, and run `docker login %s`", err, ref.Context().RegistryStr())
	}
	if err != nil {
		return source{}, err
	}
	img, err := pullImage(ctx, puller, ref.Context(), named)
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
