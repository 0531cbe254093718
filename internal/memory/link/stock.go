package link

import (
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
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

	// image returns the node's image of the snapshot, if it has one in memory.
	image() *image.Image
}

// FromImage serves an image, whole or not.
func FromImage(img *image.Image) Stock { return imageStock{img} }

type imageStock struct{ *image.Image }

func (s imageStock) image() *image.Image { return s.Image }

// FromFile serves a stored copy, verifying each chunk as it is read. The image, which
// may be nil, only says what the working set is.
func FromFile(f *snapshot.File, img *image.Image) Stock { return fileStock{f, img} }

// FromDamagedFile serves only the intact chunks of a stored copy.
func FromDamagedFile(f *snapshot.File, intact snapshot.Bitmap) Stock {
	return damagedStock{fileStock{file: f}, intact}
}

type damagedStock struct {
	fileStock
	intact snapshot.Bitmap
}

func (s damagedStock) Bitmap() snapshot.Bitmap { return s.intact }
func (s damagedStock) Has(i int) bool          { return s.intact.Has(i) }
func (s damagedStock) Want(i int) bool         { return s.intact.Has(i) }

type fileStock struct {
	file *snapshot.File
	img  *image.Image
}

func (s fileStock) Manifest() snapshot.Manifest { return s.file.Manifest() }
func (s fileStock) Has(int) bool                { return true }
func (s fileStock) Want(int) bool               { return true }
func (s fileStock) Lost() <-chan struct{}       { return nil }
func (s fileStock) image() *image.Image         { return s.img }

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
