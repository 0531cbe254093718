package link

import (
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/snapshot"
)

// A Stock is what a parent has of a snapshot.
type Stock interface {
	Manifest() snapshot.Manifest
	Bitmap() snapshot.Bitmap
	Has(i int) bool

	// Want hurries chunk i along, and reports whether it is here already.
	Want(i int) bool

	// WithChunk lends a chunk that is here, sealed and in two parts.
	WithChunk(i int, use func(seal, payload []byte) error) error

	// Whole is closed once every chunk is here, and Lost if it never will be.
	Whole() <-chan struct{}
	Lost() <-chan struct{}

	// follow lists a stripe's chunks in the order for sending.
	follow(stripe, stripes int) cursor
}

// A cursor is used as an image.Cursor is.
type cursor interface {
	Next() (i int, ok bool)
	More() <-chan struct{}
	Close()
}

// FromImage serves an image, whole or not. Chunks go out in the order in which
// they came, which carries the publisher's hottest-first order down the tree.
func FromImage(img *image.Image) Stock { return imageStock{img} }

type imageStock struct{ *image.Image }

func (s imageStock) follow(stripe, stripes int) cursor { return s.Arrivals(stripe, stripes) }

// FromFile serves a stored copy, verifying each chunk as it is read.
func FromFile(f *snapshot.File) Stock { return fileStock{f} }

type fileStock struct{ file *snapshot.File }

func (s fileStock) Manifest() snapshot.Manifest { return s.file.Manifest() }
func (s fileStock) Has(int) bool                { return true }
func (s fileStock) Want(int) bool               { return true }
func (s fileStock) Lost() <-chan struct{}       { return nil }

func (s fileStock) Whole() <-chan struct{} {
	already := make(chan struct{})
	close(already)
	return already
}

func (s fileStock) Bitmap() snapshot.Bitmap {
	all := snapshot.NewBitmap(len(s.file.Order()))
	for _, i := range s.file.Order() {
		all.Set(i)
	}
	return all
}

func (s fileStock) WithChunk(i int, use func(seal, payload []byte) error) error {
	return s.file.WithChunk(i, func(c snapshot.Chunk) error { return use(c.Seal, c.Payload) })
}

func (s fileStock) follow(stripe, stripes int) cursor {
	return &listCursor{rest: s.file.Order(), stripe: stripe, stripes: stripes}
}

type listCursor struct {
	rest            []int
	stripe, stripes int
}

func (c *listCursor) More() <-chan struct{} { return nil }
func (c *listCursor) Close()                {}

func (c *listCursor) Next() (int, bool) {
	for len(c.rest) > 0 {
		i := c.rest[0]
		c.rest = c.rest[1:]
		if i%c.stripes == c.stripe {
			return i, true
		}
	}
	return 0, false
}
