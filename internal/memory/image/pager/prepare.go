package pager

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// A refusal fails a call before it has any effect.
type refusal unix.Errno

func (r refusal) Error() string { return unix.Errno(r).Error() }

// prepare does what must come before an intercepted call: it fills the pages
// that the call may move or empty, and sees to those that a mapping may grow over if
// another thread unmaps them first. Where nothing says which space is the caller's,
// all are treated alike. To fill a page early is never wrong.
func (p *Pager) prepare(c call) error {
	start, length := c.args[0], roundUp(c.args[1])
	if start%pageSize != 0 {
		return nil // the call fails
	}
	moved, grown := length, length
	var asked growth
	own, needsWitness := p.spaceOf(c.thread), false
	if c.number == unix.SYS_MREMAP {
		flags := c.args[3]
		grown = roundUp(c.args[2])
		forced := flags&(unix.MREMAP_FIXED|unix.MREMAP_DONTUNMAP) != 0
		if moved = min(length, grown); !forced && (grown <= length || flags&unix.MREMAP_MAYMOVE == 0) {
			moved = 0
		}
		if p.noteResize(start, start+length) && grown > length {
			mappings, err := fileMappings(c.thread)
			needsWitness = !forced && len(mappings.Within(start, start+pageSize)) > 0 && len(mappings.Within(start+length, start+grown)) > 0
			// One that may not move has no room anyway.
			if err != nil || outgrowsFile(c.thread, mappings, start, grown) || needsWitness && (own == nil || flags&unix.MREMAP_MAYMOVE == 0) {
				return refusal(unix.ENOMEM) // on which an allocator copies the block instead
			}
		}
		if asked = (growth{start, grown}); grown <= length {
			asked.length = pageSize // its events say it all, and there may be one for each of several mappings
		}
		area := Extent{Start: start + length, End: start + grown} // that the mapping may take the place of
		if flags&unix.MREMAP_FIXED != 0 {
			area = Extent{Start: c.args[4], End: c.args[4] + grown}
		}
		if own != nil && area.Start%pageSize == 0 && area.End-area.Start < mostHandedOver {
			if err := own.handOver(c.thread, area); err != nil {
				return err
			}
		}
		if forced {
			grown = length
		}
	} else if p.mayBeShared(start, start+length) && mapsFile(c.thread, start, start+length) {
		return refusal(unix.EINVAL) // what it empties there would get the snapshot's bytes back
	}
	var shared Extents
	err := p.eachSpace(func(s *space, fd uffd.FD) error {
		if own != nil && s != own {
			return nil
		}
		return s.do(fd, func() error {
			if err := cmp.Or(s.endAttempts(fd, c.thread), s.prune(fd)); err != nil {
				return err
			}
			s.noteGrowth(c.thread, asked)
			if err := s.fillAll(fd, s.ledger.extents.Within(start, start+moved)); err != nil {
				return err
			}
			shared = shared.with(s.ledger.extents.Within(start, start+moved))
			return s.clearWay(fd, start+length, start+grown)
		})
	})
	if err == nil && len(shared) > 0 && c.number == unix.SYS_MREMAP {
		err = unshare(c.thread, shared)
	}
	if err == nil && needsWitness {
		err = own.plantWitness(c.thread, start, start+length, start+grown)
	}
	return err
}

// spaceOf returns nil unless the thread's process was restored, and still runs the same program.
func (p *Pager) spaceOf(thread uint32) (own *space) {
	pid := innerPID(thread)
	_ = p.eachSpace(func(s *space, fd uffd.FD) error { // it fails only if this does
		if pid != 0 && s.layout.PID == pid && !s.ended(fd) {
			own = s
		}
		return nil
	})
	return own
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
	var copied Extents
	if len(s.ledger.extents.Within(start, end)) > 0 {
		if err := s.settle(fd); err != nil { // some may have gone already
			return err
		}
	}
	for _, e := range s.ledger.extents.Within(start, end) {
		if e.Shared {
			s.ledger.contested = s.ledger.contested.with(Extents{e})
		} else if !e.unsure {
			copied = append(copied, e)
		}
	}
	return s.fillAll(fd, copied)
}
