package image_test

import (
	"bytes"
	"io"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

func TestWorkingSetKeepsWhatTheDeployFoundHot(t *testing.T) { synctest.Test(t, testWorkingSet) }

func testWorkingSet(t *testing.T) {
	memory := bytes.NewReader(make([]byte, 10*snapshot.ChunkSize))
	sealed, err := snapshot.Seal(t.Context(), snapshot.Contents{Memory: io.NewSectionReader(memory, 0, memory.Size()), Hot: []int64{2 * snapshot.ChunkSize, 7}})
	if err != nil {
		t.Fatal(err)
	}
	img, err := image.New(sealed.Manifest())
	if err != nil {
		t.Fatal(err)
	}
	defer img.Close()
	last := 0
	expect := func(step string, want snapshot.Bitmap, changed bool) {
		t.Helper()
		got, version := img.WorkingSet()
		if !slices.Equal(got, want) || (version != last) != changed {
			t.Errorf("%s: set %08b at version %d after %d, want %08b and changed=%v", step, got, version, last, want, changed)
		}
		last = version
	}
	expect("new", snapshot.Bitmap{0b101, 0}, true)
	img.AddToWorkingSet(snapshot.Bitmap{0b1, 0b11111100, 0xff})
	expect("known chunks, and some past the end", snapshot.Bitmap{0b101, 0}, false)
	img.AddToWorkingSet(snapshot.Bitmap{0, 0b10})
	expect("the last chunk", snapshot.Bitmap{0b101, 0b10}, true)
	img.SetReads(image.Reads{Inside: float32(math.NaN())})
	expect("nonsense", snapshot.Bitmap{0b101, 0b10}, false)
	img.SetReads(image.Reads{Inside: 20})
	expect("a measure", snapshot.Bitmap{0b101, 0b10}, true)
	img.AddToWorkingSet(snapshot.Bitmap{0b10})
	if often := img.OftenRead(); often.Has(1) || often.Count() != 3 {
		t.Errorf("after a latecomer to a closed set, those often read are %08b", often)
	}
	if img.SetReads(image.Reads{Inside: 20, Outside: 8}); !img.OftenRead().Has(1) {
		t.Error("requests leave the set again, and new chunks still count as seldom read")
	}
	expect("a latecomer", snapshot.Bitmap{0b111, 0b10}, true)
	time.Sleep(time.Minute)
	expect("later, while it is arriving", snapshot.Bitmap{0b111, 0b10}, false)
	if err := sealed.Each(t.Context(), img.Put); err != nil {
		t.Fatal(err)
	}
	expect("once it is whole", snapshot.Bitmap{0b101, 0}, true)
}
