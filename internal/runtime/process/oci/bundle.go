package oci

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime/process/rootfs"
)

// A Bundle is a flattened image, which is the artifact of a function that has one:
//
//	the files' contents | their index | the configuration, as JSON | trailer
type Bundle struct {
	Config v1.Config
	Index  rootfs.Index // its offsets count from the bundle's start
}

type trailer struct {
	IndexBytes, ConfigBytes int64
	Magic                   [8]byte
}

var bundleMagic = [8]byte([]byte("FTBUNDL1"))

// A description is the part of a bundle that is JSON.
type description struct {
	v1.Config
	Layers []snapshot.Layer `json:",omitempty"`
}

// Only the first maxLayers that have leastLayer bytes are listed. A small layer saves
// little, and may be no more than a secret, which another deployer could try to guess.
const maxLayers, leastLayer = 24, 1 << 20

func writeBundle(w io.Writer, tree *rootfs.Tree, config *v1.ConfigFile) error {
	index, err := tree.Write(w)
	if err != nil {
		return err
	}
	d := description{Config: config.Config}
	for n, digest := range config.RootFS.DiffIDs {
		id, err := snapshot.ParseID(digest.Hex)
		if start, end := tree.Extent(n); err == nil && end-start >= leastLayer && len(d.Layers) < maxLayers {
			d.Layers = append(d.Layers, snapshot.Layer{Digest: id, Start: start, End: end})
		}
	}
	text, err := json.Marshal(d)
	if err != nil {
		return err
	}
	rest, _ := binary.Append(append(index, text...), binary.LittleEndian, trailer{int64(len(index)), int64(len(text)), bundleMagic}) // it has a fixed size
	_, err = w.Write(rest)
	return err
}

// Open reads a bundle that Fetch has made. Nothing from a client may be passed to it.
func Open(bundle []byte) (b Bundle, err error) {
	config, index, err := ReadConfig(io.NewSectionReader(bytes.NewReader(bundle), 0, int64(len(bundle))))
	if err != nil {
		return b, err
	}
	_, start, size := index.Outer()
	return Bundle{config, bundle[start:][:size]}, nil
}

// ReadConfig is Open for a bundle that is not in memory. It reads only the end.
func ReadConfig(bundle *io.SectionReader) (config v1.Config, index *io.SectionReader, err error) {
	d, index, err := describe(bundle)
	return d.Config, index, err
}

// Layers says where the larger layers' files are, if the bundle begins at start.
func Layers(bundle *io.SectionReader, start int64) []snapshot.Layer {
	d, _, _ := describe(bundle) // one that cannot be read shares none
	for i := range d.Layers {
		d.Layers[i].Start += start
		d.Layers[i].End += start
	}
	return d.Layers
}

func describe(bundle *io.SectionReader) (config description, index *io.SectionReader, err error) {
	var t trailer
	end := bundle.Size() - int64(binary.Size(t))
	if end >= 0 {
		err = binary.Read(io.NewSectionReader(bundle, end, bundle.Size()), binary.LittleEndian, &t)
	}
	if err != nil || t.Magic != bundleMagic {
		return config, nil, cmp.Or(err, errors.New("the function's image has not been fetched"))
	}
	err = json.NewDecoder(io.NewSectionReader(bundle, end-t.ConfigBytes, t.ConfigBytes)).Decode(&config)
	return config, io.NewSectionReader(bundle, end-t.ConfigBytes-t.IndexBytes, t.IndexBytes), err
}

// Variables turns a configuration's NAME=VALUE pairs into a map.
func Variables(pairs []string) map[string]string {
	env := map[string]string{}
	for _, pair := range pairs {
		if name, value, ok := strings.Cut(pair, "="); ok {
			env[name] = value
		}
	}
	return env
}
