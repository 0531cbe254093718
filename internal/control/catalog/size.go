package catalog

import (
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// A function's record is written whole, and etcd takes 1.5 MiB in one request.
const (
	// maxRecordBytes leaves room for the rest of a transaction.
	maxRecordBytes = 1504 << 10
	// maxRevisionBytes is a third of that, less the history and a full schedule. Three revisions
	// must be kept: both sides of a split, and the one that a rollback would return to.
	maxRevisionBytes = 448 << 10
)

// CheckSize fails early for a manifest that would leave its snapshot's description little of maxRevisionBytes.
func CheckSize(fn manifest.Function) error {
	const most = 256 << 10
	if size := len(encode(fn)); size > most {
		return fmt.Errorf("the manifest takes %d KiB, and may take %d, since each kept revision's is in the catalog; "+
			"give it a smaller sample or env", size>>10, most>>10)
	}
	return nil
}

// checkRevisionSize fails for a revision that might leave no room for later ones.
func checkRevisionSize(r Revision) error {
	size := len(encode(Kept{Spec: r.Spec, Manifest: r.Snapshot.Marshal(), Patch: r.Patch, Hot: r.Snapshot.Hot}))
	if size <= maxRevisionBytes {
		return nil
	}
	spec := len(encode(r.Spec))
	return fmt.Errorf("nothing was published, because a revision may take %d KiB in the catalog, and this one takes %d for its manifest "+
		"and %d for its snapshot's description; give the manifest a smaller sample or env", maxRevisionBytes>>10, spec>>10, (size-spec)>>10)
}

// withinLimit lets go of spare revisions and then of outgoing snapshots, the oldest first, until the record can be written.
func (f functionRecord) withinLimit() functionRecord {
	f.Previous = slices.Clone(f.Previous)
	for i, p := range slices.Backward(f.Previous) {
		if p.Kept == nil || p.Generation == f.Canary.Revision || p.Generation == f.Former {
			continue
		}
		if len(encode(f)) <= maxRecordBytes {
			break
		}
		f.Previous[i].Kept = nil
	}
	for len(f.Outgoing) > 0 && len(encode(f)) > maxRecordBytes {
		f.Outgoing = f.Outgoing[:len(f.Outgoing)/2]
	}
	return f
}
