package runtime

import "github.com/forktree/forktree/internal/memory/image"

// A Readier is a Runtime that can do a part of Clone as soon as a node has an image.
// Clone also works without it.
type Readier interface {
	// Ready does not block. What it makes is no instance, and goes when the image does.
	Ready(img *image.Image)
}

// Ready implements Readier, for the runtimes that do.
func (s Set) Ready(img *image.Image) {
	if r, able := s[img.Manifest().Runtime].(Readier); able {
		r.Ready(img)
	}
}
