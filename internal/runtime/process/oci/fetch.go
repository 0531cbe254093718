package oci

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	goruntime "runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/rootfs"
)

// patience is how long a registry may send nothing.
const patience = 2 * time.Minute

// defaultPort is what $PORT says to an image that exposes none.
const defaultPort = 8080

var platform = v1.Platform{OS: "linux", Architecture: goruntime.GOARCH}

// A source is an image whose layers have not been read yet.
type source struct {
	digest v1.Hash
	config *v1.ConfigFile
	layers []layer
}

// A layer is a tar file, perhaps compressed.
type layer struct {
	size int64
	open func() (io.ReadCloser, error)
}

// Fetch turns what Pack returned into a Bundle, which lasts until release is called.
// It pins fn's image to its digest, and gives fn the image's port if it has none.
func Fetch(ctx context.Context, fn *manifest.Function, packed []byte, progress runtime.Progress) (bundle runtime.Artifact, release func(), err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(patience, func() { cancel(fmt.Errorf("nothing came for %v", patience)) })
	defer silence.Stop()

	step := "reading " + fn.Image
	var s source
	if isCredentials(packed) {
		step = "pulling " + fn.Image
		progress.Step(step)
		s, err = fromRegistry(ctx, fn.Image, packed, fn.InsecureRegistries)
	} else {
		s, err = fromArchive(fn.Image, packed)
	}
	if err == nil {
		err = s.complete(fn)
	}
	if err == nil {
		bundle, release, err = s.flatten(func(done, total int64) error {
			silence.Reset(patience)
			progress.Count(step, done, total)
			return ctx.Err()
		})
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", step, cmp.Or(context.Cause(ctx), err))
	}
	return bundle, release, nil
}

// complete checks that the image can run here, and fills in what fn leaves to it.
func (s source) complete(fn *manifest.Function) error {
	c := s.config
	switch {
	case cmp.Or(c.OS, platform.OS) != platform.OS || cmp.Or(c.Architecture, platform.Architecture) != platform.Architecture:
		return fmt.Errorf("it is for %s/%s, and this node is %v; build it with --platform %[3]v", c.OS, c.Architecture, platform)
	case len(c.RootFS.DiffIDs) != len(s.layers):
		return fmt.Errorf("it has %d layers, and its configuration names %d", len(s.layers), len(c.RootFS.DiffIDs))
	case len(fn.Command)+len(c.Config.Entrypoint)+len(c.Config.Cmd) == 0:
		return errors.New("it has neither Entrypoint nor Cmd; give the manifest a command")
	}
	if !strings.HasSuffix(fn.Image, "@"+s.digest.String()) {
		fn.Image += "@" + s.digest.String()
	}
	if fn.Port != 0 {
		return nil
	}
	var ports []int
	for _, exposed := range slices.Sorted(maps.Keys(c.Config.ExposedPorts)) {
		if port, err := strconv.Atoi(strings.TrimSuffix(exposed, "/tcp")); err == nil {
			ports = append(ports, port)
		}
	}
	if len(ports) > 1 {
		return fmt.Errorf("it exposes the ports %v; say in the manifest which is the port for HTTP", ports)
	}
	fromEnv, _ := strconv.Atoi(cmp.Or(fn.Env["PORT"], Variables(c.Config.Env)["PORT"]))
	fn.Port = cmp.Or(slices.Concat([]int{fromEnv}, ports, []int{defaultPort})...)
	return fn.Validate()
}

// flatten applies the layers. advance hears of their stored bytes, and may stop it.
func (s source) flatten(advance func(done, total int64) error) (bundle []byte, release func(), err error) {
	spool, err := memfile.New("forktree-layers", 0)
	if err != nil {
		return nil, nil, err
	}
	defer spool.Close()
	tree, meter := rootfs.NewTree(spool), &meter{advance: advance}
	for _, l := range s.layers {
		meter.total += l.size
	}
	for i, l := range s.layers {
		if err := l.apply(tree, s.config.RootFS.DiffIDs[i], meter); err != nil {
			return nil, nil, fmt.Errorf("layer %d of %d: %w", i+1, len(s.layers), err)
		}
	}
	return memfile.Fill("forktree-bundle", func(file *os.File) error { return writeBundle(file, tree, s.config) })
}

// apply checks the layer against the hash that the image's configuration has for it.
func (l layer) apply(tree *rootfs.Tree, diffID v1.Hash, meter *meter) error {
	stored, err := l.open()
	if err != nil {
		return err
	}
	defer stored.Close()
	plain, err := decompress(bufio.NewReaderSize(io.TeeReader(stored, meter), 256<<10))
	if err != nil {
		return err
	}
	defer plain.Close()
	hash := sha256.New()
	if err := tree.Apply(io.TeeReader(plain, hash), l.size); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != diffID.Hex {
		return fmt.Errorf("it does not match its digest, %v", diffID)
	}
	return nil
}

// decompress goes by the first bytes, since an archive of Docker's does not say.
func decompress(stored *bufio.Reader) (io.ReadCloser, error) {
	start, err := stored.Peek(zstd.HeaderMaxSize)
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case bytes.HasPrefix(start, []byte{0x1f, 0x8b}):
		return gzip.NewReader(stored)
	case isZstd(start):
		decoder, err := zstd.NewReader(stored, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(stored), nil
}

// isZstd is also true of a stream that opens with a skippable frame.
func isZstd(start []byte) bool {
	var header zstd.Header
	return header.Decode(start) == nil
}

// A meter counts what is written to it.
type meter struct {
	done, total int64
	advance     func(done, total int64) error
}

func (m *meter) Write(p []byte) (int, error) {
	m.done += int64(len(p))
	return len(p), m.advance(m.done, m.total)
}
