package runtime

import (
	"context"
	"errors"
	"io"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// ErrNeedsStart says that a snapshot cannot be refreshed here, or should not be any more. A fresh start will do instead.
var ErrNeedsStart = errors.New("it needs a fresh start")

// A Refresher is a Runtime that can make a new snapshot from an old one.
type Refresher interface {
	// Refresh restores a whole image in a process of its own, gives input to
	// the function's refresh hook, and captures the result as Warm does. Most
	// memory that the hook did not write stays as it was, and where it was.
	Refresh(ctx context.Context, fn manifest.Function, img *image.Image, input []byte, progress Progress) (snapshot.Contents, io.Closer, error)
}
