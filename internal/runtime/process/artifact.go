package process

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/runtime"
)

// Artifact implements runtime.Runtime.
func (r *processRuntime) Artifact(ctx context.Context, img *image.Image) (runtime.Artifact, error) {
	p, err := readPlatform(img.Manifest())
	if err := cmp.Or(err, p.checkNoInput(), awaitCode(ctx, img)); err != nil {
		return nil, err
	}
	artifact, err := recoverArtifact(codeOf(img), imageReader{ctx, img})
	if err != nil {
		return nil, fmt.Errorf("reading the function's files from its snapshot: %w", err)
	}
	return artifact, nil
}

// recoverArtifact relies on no server's being able to write to its folder, nor to its bundle.
func recoverArtifact(code io.Reader, memory io.ReaderAt) ([]byte, error) {
	var folder bytes.Buffer
	for in, out := tar.NewReader(code), tar.NewWriter(&folder); ; {
		header, err := in.Next()
		if err == io.EOF {
			err = out.Close()
			return folder.Bytes(), err
		} else if err != nil {
			return nil, err
		}
		if header.Name == savedImagePath {
			var saved savedImage
			if err := json.NewDecoder(in).Decode(&saved); err != nil {
				return nil, err
			}
			bundle := make([]byte, saved.BundleBytes)
			_, err := memory.ReadAt(bundle, saved.Start)
			return bundle, err
		}
		name, inFolder := strings.CutPrefix(header.Name, appPath+"/")
		if !inFolder {
			continue
		}
		if header.Name, header.Format = name, tar.FormatPAX; header.Typeflag == tar.TypeLink {
			header.Linkname = strings.TrimPrefix(header.Linkname, appPath+"/")
		}
		if err = out.WriteHeader(header); err == nil {
			_, err = io.Copy(out, in)
		}
		if err != nil {
			return nil, err
		}
	}
}
