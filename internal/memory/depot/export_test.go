package depot

import "github.com/forktree/forktree/internal/memory/snapshot"

// Unverified lists the copies from before a restart that are still being read.
// Each will soon be in Stored, or in neither list.
func (d *Depot) Unverified() []snapshot.ID { return d.listCopies(false) }
