package pager

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/image/uffd"
)

// maxGrowths bounds the calls of mremap whose new lengths are remembered.
const maxGrowths = 4096

// A refusal fails a call before it has any effect.
type refusal unix.Errno

func (r refusal) Error() string { return unix.Errno(r).Error() }

// prepare does what must come before an intercepted call: it fills the pages
// that the call may move or empty, and those that a mapping may grow over if
// another thread unmaps them first. Nothing says which space is the caller's, so
// all are treated alike. To fill a page early is never wrong.
func (p *Pager) prepare(c call) error {
	start, length := c.args[0], roundUp(c.args[1])
	if start%pageSize != 0 {
		return nil // the call fails
	}
	moved, grown := length, length
	if c.number == unix.SYS_MREMAP {
		flags := c.args[3]
		grown = roundUp(c.args[2])
		forced := flags&(unix.MREMAP_FIXED|unix.MREMAP_DONTUNMAP) != 0
		if moved = min(length, grown); !forced && (grown <= length || flags&unix.MREMAP_MAYMOVE == 0) {
			moved = 0
		}
		if p.noteResize(start, start+length) && grown > length && outgrowsFile(c.thread, start, grown) {
			return refusal(unix.ENOMEM) // on which an allocator copies the block instead
		}
		p.noteGrowth(start, grown)
		if forced {
			grown = length
		}
	} else if p.mayBeShared(start, start+length) && mapsFile(c.thread, start, start+length) {
		return refusal(unix.EINVAL) // what it empties there would get the snapshot's bytes back
	}
	var shared Extents
	err := p.eachSpace(func(s *space, fd uffd.FD) error {
		return s.do(fd, func() error {
			if err := s.prune(fd); err != nil {
				return err
			}
			if err := s.fillAll(fd, s.ledger.extents.Within(start, start+moved)); err != nil {
				return err
			}
			shared = shared.with(s.ledger.extents.Within(start, start+moved))
			return s.clearWay(fd, start+length, start+grown)
		})
	})
	if err != nil || len(shared) == 0 || c.number != unix.SYS_MREMAP {
		return err
	}
	return unshare(c.thread, shared)
}

func roundUp(length uint64) uint64 { return (length + pageSize - 1) &^ (pageSize - 1) }

// eachSpace runs step on every space, also on those that are forked meanwhile.
func (p *Pager) eachSpace(step func(*space, uffd.FD) error) (err error) {
	for visited := map[*space]bool{}; err == nil; {
		p.mu.Lock()
		i := slices.IndexFunc(p.spaces, func(s *space) bool { return !visited[s] })
		if i < 0 {
			p.mu.Unlock()
			break
		}
		s := p.spaces[i]
		p.mu.Unlock()
		visited[s] = true
		_ = s.raw.Control(func(fd uintptr) { // fails if the process has ended
			err = step(s, uffd.FD(fd))
		})
	}
	return err
}

// prune forgets the extents for which a child got no mapping, before one can grow there.
func (s *space) prune(fd uffd.FD) error {
	if s.pruned {
		return nil
	}
	for _, e := range s.ledger.extents {
		if err := s.pruneRange(fd, e.Start, e.End); err != nil {
			return err
		}
	}
	s.pruned = true
	return nil
}

func (s *space) pruneRange(fd uffd.FD, start, end uint64) error {
	if end-start <= uffd.MaxProbe {
		if mapped, err := s.registered(fd, start, end-start); mapped || err != nil {
			return err
		}
	}
	if end-start == pageSize {
		s.ledger.forget(start, end)
		return nil
	}
	middle := start + roundUp((end-start)/2)
	if err := s.pruneRange(fd, start, middle); err != nil {
		return err
	}
	return s.pruneRange(fd, middle, end)
}

// fillAll fills every page of some extents, and forgets those that are copied.
func (s *space) fillAll(fd uffd.FD, extents Extents) error {
	for _, e := range extents {
		if e.unsure { // the call may be another process's
			s.ledger.immovable = s.ledger.immovable.with(Extents{e})
			continue
		}
		for at := e.Start; at < e.End; {
			run, _ := Extents{e}.around(at, chunkSize)
			if s.isMappable(e) {
				run = e.clip(at, e.End)
			}
			if err := s.withFiller(run, func(fill filler) error { return fillRun(fd, run, fill) }); err != nil {
				return err
			}
			if at = run.End; !run.Shared {
				s.ledger.forget(run.Start, run.End)
			}
		}
	}
	return nil
}

func fillRun(fd uffd.FD, run Extent, fill filler) error {
	for at := run.Start; at < run.End; {
		done, errno := fill(fd, at, run.End-at)
		if done == 0 {
			if done = pageSize; errno == unix.EEXIST {
				at += done // a thread that waits for it has a fault of its own
				continue
			}
			if err := place(fd, at, run.clip(at, at+pageSize), fill); err != nil {
				return err
			}
		}
		at += done
	}
	return nil
}

// clearWay sees to the pages that a mapping may grow over, which has no event.
func (s *space) clearWay(fd uffd.FD, start, end uint64) error {
	var sure Extents
	for _, e := range s.ledger.extents.Within(start, end) {
		if e.Shared {
			s.ledger.contested = s.ledger.contested.with(Extents{e})
		}
		if !e.unsure {
			sure = append(sure, e)
		}
	}
	return s.fillAll(fd, sure)
}

// A growth is the lengths that mremap was asked for at one address. A mapping that moves from there
// has the latest, unless another call has come in between, and never more than the most.
type growth struct{ latest, most uint64 }

// noteGrowth remembers how long a mapping may be once it has moved, which its event does not say.
func (p *Pager) noteGrowth(from, length uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.growths) == maxGrowths {
		clear(p.growths)
	}
	p.growths[from], p.longest = growth{length, max(p.growths[from].most, length)}, max(p.longest, length)
}

// growthAt is for a mapping that has just moved.
func (p *Pager) growthAt(from uint64) growth {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.growths[from], growth{p.longest, p.longest})
}
