package pager

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/image/uffd"
)

// maxGrowths bounds the calls of mremap whose new lengths are remembered.
const maxGrowths = 4096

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
		p.noteGrowth(start, grown)
		if forced {
			grown = length
		}
	}
	var shared Extents
	err := p.eachSpace(func(s *space, fd uffd.FD) error {
		if err := s.prune(fd); err != nil {
			return err
		}
		if err := s.fillAll(fd, s.ledger.extents.Within(start, start+moved)); err != nil {
			return err
		}
		shared = shared.with(s.ledger.extents.Within(start, start+moved))
		return s.clearWay(fd, start+length, start+grown)
	})
	if err != nil || len(shared) == 0 {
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
			err = s.do(uffd.FD(fd), func() error { return step(s, uffd.FD(fd)) })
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
		done, _ := fill(fd, at, run.End-at)
		if done == 0 {
			done = pageSize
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
	for _, e := range s.ledger.extents.Within(start, end) {
		if e.Shared {
			s.ledger.contested = s.ledger.contested.with(Extents{e})
		} else if !e.unsure {
			copied = append(copied, e)
		}
	}
	return s.fillAll(fd, copied)
}

// unshare gives a waiting thread's process its own copy of shared pages, by
// writing back what they hold. The kernel may unmap a page that is only mapped,
// and after a move nobody would know what belongs there.
func unshare(thread uint32, shared Extents) error {
	maps, mapsErr := os.ReadFile(fmt.Sprintf("/proc/%d/maps", thread))
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", thread), os.O_RDWR, 0)
	if err := errors.Join(mapsErr, err); err != nil {
		return err
	}
	defer memory.Close()
	buffer := make([]byte, chunkSize)
	for line := range strings.Lines(string(maps)) {
		var start, end uint64
		var access string
		if fmt.Sscanf(line, "%x-%x %s", &start, &end, &access); !strings.HasSuffix(access, "p") || !strings.Contains(line, " /memfd:") {
			continue
		}
		for _, e := range shared.Within(start, end) {
			for at := e.Start; at < e.End; {
				// Reading stops at a missing page, which is one that this process has removed.
				n, _ := memory.ReadAt(buffer[:min(chunkSize, e.End-at)], int64(at))
				if _, err := memory.WriteAt(buffer[:n], int64(at)); err != nil {
					return fmt.Errorf("copying shared memory that is about to move: %w", err)
				}
				at += max(uint64(n), pageSize)
			}
		}
	}
	return nil
}

// noteGrowth remembers how long a mapping may be once it has moved, which its event does not say.
func (p *Pager) noteGrowth(from, length uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.growths) == maxGrowths {
		clear(p.growths)
	}
	p.growths[from], p.longest = max(p.growths[from], length), max(p.longest, length)
}

// grownLength is at least the new length of a mapping that has just moved.
func (p *Pager) grownLength(from uint64) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.growths[from], p.longest)
}
