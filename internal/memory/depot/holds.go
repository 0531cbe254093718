package depot

import "github.com/forktree/forktree/internal/memory/snapshot"

// Stores reports whether a snapshot is in Stored.
func (d *Depot) Stores(id snapshot.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := d.copies[id]
	return c != nil && c.verified && !c.hung
}

// HasWhole reports whether all of a snapshot's image is in memory.
func (d *Depot) HasWhole(id snapshot.ID) bool {
	img := d.Peek(id)
	return img != nil && img.Err() == nil && img.Bitmap().Count() == img.Manifest().Chunks()
}
