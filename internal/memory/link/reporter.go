package link

import (
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/plan/source"
)

// A reporter works out what a bulk stream's child has not been told yet. Each set's
// chunks are told once, so a child hears no more from a parent in a larger fleet.
type reporter struct {
	session                  *session
	has, claimed, workingSet source.Set // told so far
	now                      source.Set // scratch
	missing                  int        // from has
	workingSetVersion        int
	reads                    image.Reads
	lookedAt                 time.Time
}

func (c *session) newReporter() *reporter {
	n := c.stock.Manifest().Chunks()
	return &reporter{session: c, has: source.NewSet(n), claimed: source.NewSet(n), workingSet: source.NewSet(n), now: source.NewSet(n), missing: n}
}

// appendNews adds to frames that are going out anyway whatever is new. News that would
// need a packet of its own waits until source.OfferEvery has passed. A nil reporter has none.
func (r *reporter) appendNews(out []byte) []byte {
	if r == nil {
		return out
	}
	if since := time.Since(r.lookedAt); since < source.OfferEvery/4 || len(out)+r.session.batch.Len() == 0 && since < source.OfferEvery {
		return out
	}
	r.lookedAt = time.Now()
	c := r.session
	if img := c.stock.image(); img != nil {
		out = r.appendWorkingSet(out, img) // first, so that the child's next asks follow it
	}
	if r.missing == 0 {
		return out
	}
	if c.hello.peer {
		c.server.Client.withMachine(c.hello.id, func(m *source.Machine) { out = appendWords(out, frameClaimed, r.claimed.CatchUp(m.Claims())) })
	}
	out = appendWords(out, frameHas, r.added(r.has, c.stock.Bitmap()))
	r.missing = c.stock.Manifest().Chunks() - r.has.Count()
	return out
}

func (r *reporter) appendWorkingSet(out []byte, img *image.Image) []byte {
	reads := img.Reads() // before the set that it describes
	if chunks, version := img.WorkingSet(); version != r.workingSetVersion {
		out, r.workingSetVersion = appendWords(out, frameWorkingSet, r.added(r.workingSet, chunks)), version
	}
	if reads != r.reads {
		out, r.reads = appendReads(out, reads), reads
	}
	return out
}

func (r *reporter) added(told source.Set, bitmap []byte) []source.Word {
	clear(r.now)
	r.now.AddBitmap(bitmap)
	return told.CatchUp(r.now)
}
