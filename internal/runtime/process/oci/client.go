// Package oci brings a container image from a registry, an OCI layout or an archive
// to the node that deploys it, and flattens it there into a Bundle.
//
// The client sends an archive whole. For a registry it sends only its credentials,
// which the node uses for one pull and does not keep.
package oci

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
)

// transported matches a reference as skopeo and podman write it: the path, and then
// which of its images is meant.
var transported = regexp.MustCompile(`^(oci|oci-archive|docker-archive):([^:]+)(?::(.+))?$`)

var looksLikePath = regexp.MustCompile(`^[./]|\.(tar|tar\.gz|tgz)$`)

// localPath returns the file or folder that a reference names from dir, or "" for a registry's.
func localPath(dir, reference string) string {
	file, certain := reference, looksLikePath.MatchString(reference)
	if parts := transported.FindStringSubmatch(reference); parts != nil {
		file, certain = parts[2], true
	}
	if !filepath.IsAbs(file) {
		file = filepath.Join(dir, file)
	}
	if _, err := os.Stat(filepath.Join(file, layoutMarker)); certain || err == nil {
		return file
	}
	return ""
}

// Absolute returns a reference that means from any folder what this one does here.
func Absolute(reference string) (string, error) {
	file := localPath(".", reference)
	if file == "" {
		return reference, nil
	}
	file, err := filepath.Abs(file)
	if parts := transported.FindStringSubmatch(reference); parts != nil {
		file = strings.TrimSuffix(parts[1]+":"+file+":"+parts[3], ":")
	}
	return file, err
}

// ShortName returns the last part of the name of a reference's repository or file.
func ShortName(reference string) string {
	if parts := transported.FindStringSubmatch(reference); parts != nil {
		reference = parts[2]
	}
	short := path.Base(reference)
	return strings.ReplaceAll(strings.ToLower(short[:strings.IndexAny(short+":", ":@.")]), "_", "-")
}

// Pack returns what a client sends for a reference, whose paths start from dir.
func Pack(ctx context.Context, dir, reference string) ([]byte, error) {
	file := localPath(dir, reference)
	if file == "" {
		return credentials(ctx, reference)
	}
	packed, err := readLocal(file)
	if err != nil {
		return nil, fmt.Errorf("reading the image %s: %w", reference, err)
	}
	return packed, nil
}

func readLocal(file string) ([]byte, error) {
	if info, err := os.Stat(file); err == nil && info.IsDir() {
		return packLayout(file)
	}
	content, err := os.ReadFile(file)
	if unzipped, notZipped := gzip.NewReader(bytes.NewReader(content)); notZipped == nil {
		content, err = io.ReadAll(unzipped)
	}
	if err == nil && isCredentials(content) {
		err = errNoArchive
	}
	return content, err
}

func packLayout(dir string) ([]byte, error) {
	if _, err := os.Stat(filepath.Join(dir, layoutMarker)); err != nil {
		return nil, fmt.Errorf("the folder is not an OCI layout: %w", err)
	}
	var packed bytes.Buffer
	out := tar.NewWriter(&packed)
	if err := out.AddFS(os.DirFS(dir)); err != nil {
		return nil, err
	}
	err := out.Close()
	return packed.Bytes(), err
}

// credentials asks Docker's files and helpers, and Podman's file.
func credentials(ctx context.Context, reference string) ([]byte, error) {
	ref, err := parse(reference)
	if err != nil {
		return nil, err
	}
	found, err := authn.Resolve(ctx, authn.DefaultKeychain, ref.Context())
	if err == nil && found == authn.Anonymous {
		return nil, nil
	}
	var config *authn.AuthConfig
	if err == nil {
		config, err = authn.Authorization(ctx, found)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the credentials for %s: %w", ref.Context().RegistryStr(), err)
	}
	return json.Marshal(config)
}

// isCredentials tells the two things that Pack returns apart.
func isCredentials(packed []byte) bool { return len(packed) == 0 || packed[0] == '{' }

func parse(reference string, options ...name.Option) (name.Reference, error) {
	ref, err := name.ParseReference(reference, options...)
	if err != nil {
		return nil, fmt.Errorf("%q is not an image; write registry/name:tag, or the path of an OCI layout or an archive, such as ./image.tar", reference)
	}
	return ref, nil
}
