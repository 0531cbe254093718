package oci

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
)

// fromRegistry uses the node's own credential files if the client had none.
func fromRegistry(ctx context.Context, reference string, credentials []byte) (source, error) {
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
	named, err := remote.Get(ref, login, remote.WithContext(ctx), remote.WithPlatform(platform))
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
	if s.config, err = img.ConfigFile(); err != nil {
		return source{}, err
	}
	manifest, err := img.Manifest()
	if err != nil {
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
