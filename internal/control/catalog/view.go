package catalog

import (
	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A View is the catalog as one node knew it at one moment. It is immutable.
//
// Parcels and the rest arrive separately, so a parcel may show a moment before
// or after the publish that minted it.
type View struct {
	Revision int64  // the newest write included
	Epoch    string // changes when an operator accepts that the catalog has lost writes
	// Members is sorted by name. It is the very same slice, so that
	// &Members[0] is the same address, for as long as membership is unchanged.
	Members   []Member
	Functions map[string]Function     // by name
	ScaleOuts map[string]ScaleOut     // by ID
	Deleted   map[string]Tombstone    // by name
	Secrets   map[string]Secret       // by name
	Tokens    map[string]access.Token // by name
	Notices   map[string]Notice       // by function
	Parcels   []Parcel                // this node's own, sorted by function and ID

	owners map[snapshot.ID][]string
	stale  chan struct{}
}

// Stale is closed when there is a newer view.
func (v *View) Stale() <-chan struct{} { return v.stale }

// Member finds a member by name.
func (v *View) Member(name string) (Member, bool) {
	i, ok := searchMembers(v.Members, name)
	if !ok {
		return Member{}, false
	}
	return v.Members[i], true
}

// Draining names the members that are out of service.
func (v *View) Draining() (names []string) {
	for _, m := range v.Members {
		if m.Draining {
			names = append(names, m.Name)
		}
	}
	return names
}
