package publish

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// All three have the very same memory, as if a deployer had guessed another's.
func TestFunctionsShareNoChunkOutsideTheLayersThatBothHave(t *testing.T) {
	const chunk = snapshot.ChunkSize
	memory := io.NewSectionReader(bytes.NewReader(make([]byte, 10*chunk)), 0, 10*chunk)
	base := snapshot.Layer{Digest: snapshot.ID{1}, Start: 2*chunk - 1, End: 5*chunk + 1}
	view := &catalog.View{Functions: map[string]catalog.Function{}}
	for name, layers := range map[string][]snapshot.Layer{
		"shop":      {base, {Digest: snapshot.ID{2}, Start: 6 * chunk, End: 8 * chunk}},
		"same-base": {base, {Digest: snapshot.ID{3}, Start: 6 * chunk, End: 8 * chunk}},
		"no-image":  nil,
	} {
		sealed, err := snapshot.Seal(t.Context(), snapshot.Contents{Memory: memory, State: []byte(rand.Text()), Layers: layers})
		must(t, err)
		list, err := snapshot.Seal(t.Context(), sealed.List())
		must(t, err)
		view.Functions[name] = catalog.Function{Snapshot: sealed.Manifest(), Patch: &catalog.Patch{List: list.Manifest().Marshal()}}
	}
	shop := view.Functions["shop"].Snapshot.ID()
	for name, want := range map[string][]depot.Share{"same-base": {{ID: shop, Chunks: snapshot.Range{First: 2, End: 5}}}, "no-image": nil} {
		id := view.Functions[name].Snapshot.ID()
		foreign := slices.DeleteFunc(Shortcuts(catalog.ViewOf(view.Functions), "a1", id, nil).Shares, func(s depot.Share) bool { return s.ID == id })
		if !slices.Equal(foreign, want) {
			t.Errorf("%s may reuse %v, want %v", name, foreign, want)
		}
	}
}
