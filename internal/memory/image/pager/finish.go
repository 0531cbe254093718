package pager

import (
	"slices"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// finishStep is how much is filled between two looks for faults. Mapping it takes about 35 µs.
const finishStep = 512 << 10

// Finish gives the tree every page that it has yet to ask for, and hands its
// anonymous mappings back to the kernel. After that a fault comes here only
// where a shared page has been freed, since the kernel would bring its old bytes back.
// It comes by itself once the source is whole, and need only be called to wait for it.
func (p *Pager) Finish() error {
	for _, shared := range []bool{false, true} {
		err := p.eachSpace(func(s *space, fd uffd.FD) error {
			if err := s.fillRest(fd, shared); err != nil || shared {
				return err
			}
			return s.do(fd, func() error { s.release(fd); return nil })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fillRest fills the shared extents or the others, a step at a time. The ledger is
// asked anew for each, since the process is running.
func (s *space) fillRest(fd uffd.FD, shared bool) (err error) {
	for at, more := uint64(0), true; more && err == nil; {
		err = s.do(fd, func() error {
			rest := s.ledger.extents[s.ledger.extents.after(at):]
			i := slices.IndexFunc(rest, func(e Extent) bool { return e.Shared == shared && !e.unsure && !s.isPremapped(e) })
			if more = i >= 0 && !s.ended(fd); !more {
				return nil
			}
			start := max(at, rest[i].Start)
			step := rest[i].clip(start, start+finishStep)
			if err := s.fillAll(fd, Extents{step}); err != nil {
				return err
			}
			at = step.End
			return nil
		})
	}
	return err
}

// release unregisters the anonymous mappings, in which every missing page is now
// zeros by right. A failure, as where the process has since mapped a file, only
// leaves their faults with the pager.
func (s *space) release(fd uffd.FD) {
	s.pager.releasing.Lock()
	defer s.pager.releasing.Unlock()
	if s.pager.sharedMoved {
		return // a shared mapping may now lie in any of them
	}
	for _, area := range s.layout.Anonymous {
		if len(s.ledger.extents.Within(area.Start, area.End)) == 0 {
			_ = fd.Unregister(area.Start, area.End-area.Start)
		}
	}
}

// noteResize is told of each mremap before it happens. It reports whether that, or an
// earlier one, may move or grow a shared mapping.
func (p *Pager) noteResize(start, end uint64) (sharedMoved bool) {
	p.releasing.Lock()
	defer p.releasing.Unlock()
	p.sharedMoved = p.mayBeSharedLocked(start, end)
	return p.sharedMoved
}

// mayBeShared reports whether some process may have a shared mapping in a range.
func (p *Pager) mayBeShared(start, end uint64) bool {
	p.releasing.Lock()
	defer p.releasing.Unlock()
	return p.mayBeSharedLocked(start, end)
}

func (p *Pager) mayBeSharedLocked(start, end uint64) bool {
	return p.sharedMoved || slices.ContainsFunc(p.everShared, func(e Extent) bool { return e.Start < end && start < e.End })
}
