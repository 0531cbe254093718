package catalog

import (
	"slices"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A Patch lists the shortcuts that were made with a revision's snapshot. Each is the manifest of a small
// snapshot that is stored beside that one, and may be empty. Nothing depends on their being there.
type Patch struct {
	Base     snapshot.ID `json:"base"`           // the snapshot that this one replaced, if any
	Manifest []byte      `json:"manifest"`       // from that to this one
	Back     []byte      `json:"back,omitempty"` // from this one to that
	List     []byte      `json:"list,omitempty"` // to this one, from any that has some of its layers

	// Maker is the one node that stores Back, which few releases need.
	Maker string `json:"maker,omitempty"`
}

// PatchManifest returns the manifest of the patch from the revision's base, if it has one.
func (r Revision) PatchManifest() (snapshot.Manifest, bool) {
	if r.Patch == nil {
		return snapshot.Manifest{}, false
	}
	m, err := snapshot.ParseManifest(r.Patch.Manifest)
	return m, err == nil
}

// Manifests returns those of all the shortcuts. p may be nil.
func (p *Patch) Manifests() (all []snapshot.Manifest) {
	if p == nil {
		return nil
	}
	for _, marshalled := range [][]byte{p.Manifest, p.Back, p.List} {
		if m, err := snapshot.ParseManifest(marshalled); err == nil {
			all = append(all, m)
		}
	}
	return all
}

// PatchesOf returns the patches that are stored with a revision and lead to one that is kept.
// The others hold bytes of a snapshot that is going, and must go with it.
func (f Function) PatchesOf(r Revision) []snapshot.Manifest {
	return slices.DeleteFunc(r.Patch.Manifests(), func(m snapshot.Manifest) bool {
		base, next, _ := m.PatchEnds()
		_, kept := f.RevisionOf(next)
		return base == r.Snapshot.ID() && !kept
	})
}

// List returns the manifest of the list of the revision's chunks and layers. It is zero if there is none.
func (r Revision) List() (list snapshot.Manifest) {
	if r.Patch != nil {
		list, _ = snapshot.ParseManifest(r.Patch.List)
	}
	return list
}
