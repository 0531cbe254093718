package depot

import (
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
)

func TestServersImageGetsACushionThatItsFirstCloneFrees(t *testing.T) {
	const size = 8 << 20
	f := newFleet(t, "a1", "a2", "a3")
	contents, _ := imagetest.Synthetic(1, size, 1)
	contents.Runtime = manifest.RuntimeProcess
	m, err := f.publisher("a1").Save(t.Context(), contents, nil)
	check(t, err)
	roomy, full := f.start("a2", withReserve), f.start("a3")
	for _, n := range []*node{roomy, full} {
		check(t, n.Fetch(m, from("a1")))
		f.awaitWhole(n.Peek(m.ID()))
	}
	if s := full.Stats(); s.ReserveBytes+s.ReserveMissingBytes != 0 {
		t.Errorf("a node with no standby memory holds %d bytes, and wants %d more", s.ReserveBytes, s.ReserveMissingBytes)
	}
	eventually(t, "a cushion", func() bool { return roomy.Stats().ReserveBytes == size })
	_, release, _ := roomy.Acquire(m.ID())
	defer release()
	if held := roomy.Stats().ReserveBytes; held != 0 {
		t.Errorf("%d bytes are still held", held)
	}
}
