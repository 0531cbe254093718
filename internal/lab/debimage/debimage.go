// Package debimage makes container images from the Debian packages that this machine
// has installed, so that tests and benchmarks need no public registry.
package debimage

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/klauspost/compress/gzip"
)

// AppUser is the number of the user and group "app", which Packages adds.
const AppUser = 1000

// New returns an image for this machine's processor.
func New(config v1.Config, layers ...v1.Layer) (v1.Image, error) {
	base, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: runtime.GOARCH, Config: config, RootFS: v1.RootFS{Type: "layers"}})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layers...)
}

// Archive returns an image as `docker save` writes it, which is what a deploy sends
// for a manifest whose image is a path.
func Archive(img v1.Image) ([]byte, error) {
	var saved bytes.Buffer
	err := tarball.Write(nil, img, &saved)
	return saved.Bytes(), err
}

// Layer returns what write puts in a tar file, compressed.
func Layer(write func(*tar.Writer) error) (v1.Layer, error) {
	var packed bytes.Buffer
	zipped, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	out := tar.NewWriter(zipped)
	if err := errors.Join(write(out), out.Close(), zipped.Close()); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed.Bytes())), nil })
}

// Folder returns a layer that has a folder of this machine at a path, as COPY --chown does.
func Folder(dir, at string, owner int) (v1.Layer, error) {
	return Layer(func(out *tar.Writer) error {
		return fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			return addFile(out, filepath.Join(dir, name), path.Join(at, name), owner)
		})
	})
}

// Moved returns a layer that has the entries of a tar file at a path, as ADD does.
func Moved(packed io.Reader, at string) (v1.Layer, error) {
	return Layer(func(out *tar.Writer) error {
		for in := tar.NewReader(packed); ; {
			header, err := in.Next()
			if err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			if header.Name = path.Join(at, header.Name)[1:]; header.Typeflag == tar.TypeLink {
				header.Linkname = path.Join(at, header.Linkname)[1:]
			}
			if err := out.WriteHeader(header); err != nil {
				return err
			}
			if _, err := io.Copy(out, in); err != nil {
				return err
			}
		}
	})
}

func addFile(out *tar.Writer, source, name string, owner int) error {
	info, err := os.Lstat(source)
	if err != nil {
		return err
	}
	target, _ := os.Readlink(source) // most files are not links
	header, err := tar.FileInfoHeader(info, target)
	if err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	header.Name, header.Uid, header.Gid, header.Uname, header.Gname = "."+name, owner, owner, "", ""
	if err := out.WriteHeader(header); err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(out, file)
	return err
}

// AddText adds a regular file that all may read and run.
func AddText(out *tar.Writer, name, text string) error {
	if err := out.WriteHeader(&tar.Header{Name: name, Mode: 0o755, Size: int64(len(text))}); err != nil {
		return err
	}
	_, err := io.WriteString(out, text)
	return err
}
