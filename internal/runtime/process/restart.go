package process

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"strings"

	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/snapshot"
)

// Refresh implements runtime.Refresher by a cold start, from the folder or container
// image that the snapshot was deployed with, and with the secrets as they are now.
func (r *processRuntime) Refresh(ctx context.Context, fn manifest.Function, img *image.Image, input []byte, progress func(string)) (snapshot.Contents, io.Closer, error) {
	if len(input) > 0 {
		return snapshot.Contents{}, nil, errors.New("a server has no refresh hook to take input; without any, it is started and warmed up again")
	}
	artifact, err := r.Artifact(ctx, img)
	if err != nil {
		return snapshot.Contents{}, nil, err
	}
	if !fn.Cloned() {
		return r.Package(ctx, fn, artifact, progress)
	}
	return r.Warm(ctx, fn, artifact, progress)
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
