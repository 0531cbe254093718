package runtime

import (
	"context"
	"io"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A Refresher is a Runtime that can make a new snapshot from an old one.
type Refresher interface {
	// Refresh restores a whole image in a process of its own, gives input to
	// the function's refresh hook, and captures the result as Warm does. Memory
	// that the hook did not write stays as it was, and where it was. A runtime
	// that has no such hook may start the function afresh from the image's files.
	Refresh(ctx context.Context, fn manifest.Function, img *image.Image, input []byte, progress Progress) (snapshot.Contents, io.Closer, error)
}
