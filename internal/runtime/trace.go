package runtime

import "github.com/forktree/forktree/internal/memory/snapshot"

// A Tracer is an Instance that can say what it has read, if its CloneSpec asked for that.
type Tracer interface {
	// Touched returns the image's chunks that the clone has touched since its birth,
	// and perhaps some of their neighbours. It returns nil once it can no longer
	// tell. It does not hold the clone up, and is for one goroutine at a time.
	Touched() snapshot.Bitmap
}
