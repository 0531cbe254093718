package oci

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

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

func writeBundle(w io.Writer, tree *rootfs.Tree, config v1.Config) error {
	text, err := json.Marshal(config)
	if err != nil {
		return err
	}
	index, err := tree.Write(w)
	if err != nil {
		return err
	}
	rest, _ := binary.Append(append(index, text...), binary.LittleEndian, trailer{int64(len(index)), int64(len(text)), bundleMagic}) // it has a fixed size
	_, err = w.Write(rest)
	return err
}

// Open reads a bundle that Fetch has made. Nothing from a client may be passed to it.
func Open(bundle []byte) (b Bundle, err error) {
	var t trailer
	if !bytes.HasSuffix(bundle, bundleMagic[:]) {
		return b, errors.New("the function's image has not been fetched")
	}
	end := int64(len(bundle) - binary.Size(t))
	if _, err := binary.Decode(bundle[end:], binary.LittleEndian, &t); err != nil {
		return b, err
	}
	b.Index = bundle[end-t.ConfigBytes-t.IndexBytes:][:t.IndexBytes]
	return b, json.Unmarshal(bundle[end-t.ConfigBytes:end], &b.Config)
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
