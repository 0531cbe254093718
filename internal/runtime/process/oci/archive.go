package oci

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// Files at the top of an OCI layout, and of what `docker save` writes.
const layoutMarker, layoutIndex, dockerManifest = "oci-layout", "index.json", "manifest.json"

var errNoArchive = errors.New("it is neither an OCI layout nor an archive from `docker save`")

// An archive is a tar file's regular files by name. It is never unpacked.
type archive map[string][]byte

func fromArchive(reference string, packed []byte) (source, error) {
	a, err := readArchive(packed)
	if err != nil {
		return source{}, fmt.Errorf("%w: %w", errNoArchive, err)
	}
	var wanted string
	if parts := transported.FindStringSubmatch(reference); parts != nil {
		wanted = parts[3]
	}
	switch {
	case a[layoutIndex] != nil:
		return a.fromLayout(wanted)
	case a[dockerManifest] != nil:
		return a.fromDocker(wanted)
	}
	return source{}, errNoArchive
}

func readArchive(packed []byte) (archive, error) {
	a, links := archive{}, map[string]string{}
	rest := bytes.NewReader(packed)
	for in := tar.NewReader(rest); ; {
		header, err := in.Next()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		switch name := path.Clean(header.Name); {
		case header.Typeflag == tar.TypeSymlink: // as Docker saves a layer that it has saved before
			links[name] = path.Join(path.Dir(name), header.Linkname)
		case header.Size > int64(rest.Len()):
			return nil, io.ErrUnexpectedEOF
		case header.Typeflag == tar.TypeReg:
			a[name] = packed[len(packed)-rest.Len():][:header.Size]
		}
	}
	for name, target := range links {
		a[name] = a[target]
	}
	return a, nil
}

// choose returns the position of the image that has the wanted name, or of the only one.
func choose(wanted string, names [][]string) (int, error) {
	if wanted == "" && len(names) == 1 {
		return 0, nil
	}
	if i := slices.IndexFunc(names, func(its []string) bool { return wanted != "" && slices.Contains(its, wanted) }); i >= 0 {
		return i, nil
	}
	return 0, fmt.Errorf("it holds %d images, with the names %q; choose one, as in oci:PATH:NAME or docker-archive:PATH:NAME", len(names), slices.Concat(names...))
}

func (a archive) fromDocker(wanted string) (s source, err error) {
	var images tarball.Manifest
	if err := json.Unmarshal(a[dockerManifest], &images); err != nil {
		return s, fmt.Errorf("its %s: %w", dockerManifest, err)
	}
	var names [][]string
	for _, image := range images {
		names = append(names, image.RepoTags)
	}
	i, err := choose(wanted, names)
	if err != nil {
		return s, err
	}
	// Such an archive has no digest. The image's id, which is its configuration's, names its layers too.
	config := a[path.Clean(images[i].Config)]
	s.digest, _, _ = v1.SHA256(bytes.NewReader(config)) // reading cannot fail
	for _, name := range images[i].Layers {
		s.layers = append(s.layers, layerOf(a[path.Clean(name)]))
	}
	s.config, err = v1.ParseConfigFile(bytes.NewReader(config))
	return s, err
}

func (a archive) fromLayout(wanted string) (s source, err error) {
	var index v1.IndexManifest
	if err := json.Unmarshal(a[layoutIndex], &index); err != nil {
		return s, fmt.Errorf("its %s: %w", layoutIndex, err)
	}
	var names [][]string
	offered := slices.DeleteFunc(index.Manifests, isForeign)
	for _, d := range offered {
		names = append(names, strings.Fields(d.Annotations["org.opencontainers.image.ref.name"]+" "+d.Annotations["io.containerd.image.name"]))
	}
	i, err := choose(wanted, names)
	if err != nil {
		return s, fmt.Errorf("for %v %w", platform, err)
	}
	s.digest = offered[i].Digest
	d, err := imageIn(offered[i], func(d v1.Descriptor) (*v1.IndexManifest, error) {
		inner := &v1.IndexManifest{}
		return inner, a.decode(d, inner)
	})
	if err != nil {
		return s, err
	}
	var manifest v1.Manifest
	if err := a.decode(d, &manifest); err != nil {
		return s, err
	}
	for _, described := range manifest.Layers {
		s.layers = append(s.layers, layerOf(a.blob(described)))
	}
	s.config = &v1.ConfigFile{}
	return s, a.decode(manifest.Config, s.config)
}

// imageIn follows indexes to the first image for this platform. Digests cannot form a loop.
func imageIn(d v1.Descriptor, readIndex func(v1.Descriptor) (*v1.IndexManifest, error)) (v1.Descriptor, error) {
	for d.MediaType.IsIndex() {
		index, err := readIndex(d)
		if err != nil {
			return d, err
		}
		own := slices.DeleteFunc(slices.Clone(index.Manifests), isForeign)
		if len(own) == 0 {
			return d, fmt.Errorf("it has no image for %v", platform)
		}
		d = slices.MinFunc(own, func(a, b v1.Descriptor) int { return cmp.Compare(levelOf(a), levelOf(b)) }) // every node must run it
	}
	return d, nil
}

// levelOf says how much an image asks of a processor, as in amd64/v3. With no variant it is the least.
func levelOf(d v1.Descriptor) (level float64) {
	if d.Platform != nil {
		_, _ = fmt.Sscanf(d.Platform.Variant, "v%f", &level)
	}
	return level
}

// isForeign is true of another platform's image, and of what is no image, such as the attestations and
// signatures that builders put beside one. An index may list media types that nobody knows yet.
func isForeign(d v1.Descriptor) bool {
	isArtifact := d.ArtifactType != "" && !types.MediaType(d.ArtifactType).IsConfig()
	return !d.MediaType.IsImage() && !d.MediaType.IsIndex() || isArtifact || d.Platform != nil && !d.Platform.Satisfies(platform)
}

func (a archive) blob(d v1.Descriptor) []byte {
	return a[path.Join("blobs", d.Digest.Algorithm, d.Digest.Hex)]
}

func (a archive) decode(d v1.Descriptor, value any) error {
	if digest, _, _ := v1.SHA256(bytes.NewReader(a.blob(d))); digest != d.Digest {
		return fmt.Errorf("its blob %v is missing, or does not match its digest", d.Digest)
	}
	return json.Unmarshal(a.blob(d), value)
}

func layerOf(content []byte) layer {
	return layer{int64(len(content)), func() (io.ReadCloser, error) {
		if content == nil {
			return nil, errors.New("the archive lacks it")
		}
		return io.NopCloser(bytes.NewReader(content)), nil
	}}
}
