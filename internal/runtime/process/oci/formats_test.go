package oci

import (
	"bufio"
	"bytes"
	"io"
	"log"
	"net/http/httptest"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/klauspost/compress/zstd"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAnIndexMayListUnknownMediaTypes(t *testing.T) {
	const layers = 2
	index := mutate.AppendManifests(empty.Index,
		mutate.IndexAddendum{Add: static.NewLayer([]byte("<xml/>"), "application/xml")},
		mutate.IndexAddendum{Add: must(random.Image(10, layers)), Descriptor: v1.Descriptor{Platform: &platform}})
	check := func(from string, s source, err error) {
		if err != nil || len(s.layers) != layers {
			t.Errorf("%s: got %d layers, %v", from, len(s.layers), err)
		}
	}
	for from, top := range map[string]v1.ImageIndex{
		"a layout": index, "a nested index": mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: index}),
	} {
		dir := string(must(layout.Write(t.TempDir(), top)))
		s, err := fromArchive(dir, must(packLayout(dir)))
		check(from, s, err)
	}

	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	reference := server.Listener.Addr().String() + "/shop:1"
	if err := remote.WriteIndex(must(name.ParseReference(reference)), index); err != nil {
		t.Fatal(err)
	}
	s, err := fromRegistry(t.Context(), reference, []byte("{}"), nil)
	check("a registry", s, err)
}

func TestAZstdLayerMayOpenWithASkippableFrame(t *testing.T) {
	const content = "a tar file"
	for _, skippable := range []string{"", "\x50\x2a\x4d\x18\x02\x00\x00\x00hi", "\x5f\x2a\x4d\x18\x00\x00\x00\x00"} {
		stored := must(zstd.NewWriter(nil)).EncodeAll([]byte(content), []byte(skippable))
		plain := must(decompress(bufio.NewReader(bytes.NewReader(stored))))
		if got, err := io.ReadAll(plain); string(got) != content || err != nil {
			t.Errorf("after %q: got %q, %v", skippable, got, err)
		}
		plain.Close()
	}
}
