package depot

import (
	"testing"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// reprice changes some bytes in three of every ten chunks, as new prices for 1% of 2 KB records do.
func (f *fleet) reprice() {
	for i := range len(f.memory) / snapshot.ChunkSize {
		if i%10 < 3 {
			f.memory[i*snapshot.ChunkSize+100]++
		}
	}
}

func TestBothCopiesOfASuccessorAreSoundWhateverBecameOfTheBasesFiles(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(a1, b1 *node){
		"sound":   func(_, _ *node) {},
		"damaged": func(a1, b1 *node) { a1.flipStoredBit(); b1.flipStoredBit() },
		"hung":    func(a1, _ *node) { a1.hangDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPlainFleet(t, 2<<20, 0.5, "a1", "b1")
			var patches []Patch
			a1 := f.publisher("a1")
			b1 := f.publisher("b1", func(c *Config) {
				c.Shortcuts = func(snapshot.ID, ...snapshot.Manifest) Shortcuts { return Shortcuts{Patches: patches} }
			})
			f.awaitRight(a1.fetch(from()))
			f.awaitRight(b1.fetch(from()))
			spoil(a1, b1)
			a1.leastDonor, b1.leastDonor = 0, 0
			former := Former{Manifest: f.manifest}
			basis, release := a1.newBasis(former)
			defer release()
			_, err := basis.await(t.Context())
			check(t, err)
			former.Basis = basis
			f.reprice()
			saved, err := a1.SaveAfter(t.Context(), former, f.contents, Watch{})
			check(t, err)
			patches = []Patch{{Manifest: *saved.Forward}}
			check(t, b1.Replicate(t.Context(), *saved.Forward, []string{"a1"}))
			check(t, b1.Replicate(t.Context(), saved.Snapshot, []string{"a1"}))

			afresh, err := snapshot.Seal(t.Context(), f.contents)
			check(t, err)
			defer afresh.DropPayloads()
			id := afresh.Manifest().ID()
			check(t, a1.Verify(id))
			check(t, b1.Verify(id))
			if got := b1.Stats().BytesReceived[id]; len(got) > 0 {
				t.Errorf("the snapshot travelled: %v", got)
			}
		})
	}
}
