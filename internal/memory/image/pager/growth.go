package pager

import (
	"cmp"
	"fmt"
	"maps"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// A growth is the length that a thread last asked mremap for, which the event of a move does not say.
type growth struct{ from, length uint64 }

// noteGrowth keeps one for each living thread, and few of others.
func (s *space) noteGrowth(thread uint32, g growth) {
	if _, known := s.growths[thread]; !known {
		maps.DeleteFunc(s.growths, func(thread uint32, _ growth) bool { return isGone(thread) })
	}
	s.growths[thread] = g
}

// lengthsAfter bounds the length of a mapping that has just moved, and had so many bytes before.
func (s *space) lengthsAfter(from, before uint64) (least, most uint64) {
	for _, g := range s.growths {
		if g.from == from {
			least, most = min(cmp.Or(least, g.length), g.length), max(most, g.length)
		}
	}
	return max(before, least), max(before, most)
}

func isGone(thread uint32) bool { return unix.Kill(int(thread), 0) == unix.ESRCH }

// Nothing reports a mapping that grows where it lies. If another thread unmaps the shared pages in its way just
// in time, they seem to have survived that, as they do after an unmap that fails. Whether such a page is in the page
// table says nothing, since the kernel may evict it at any time.
//
// An anonymous mapping gives itself away, for it takes no page of the snapshot's. A shared one can grow only over
// all of its way, so the process gets its own copy of one page there, the witness, which only an unmap can take.

// An attempt is the way of a shared mapping that may be about to grow.
type attempt struct{ from, witness, end uint64 }

// plantWitness must come before a thread's mremap that may grow a shared mapping from start over a way.
func (s *space) plantWitness(thread uint32, start, way, end uint64) error {
	var witness Extents
	err := s.use(func(fd uffd.FD) error {
		witness = nil
		for _, e := range s.ledger.extents.Within(way, end) {
			if e.Shared && !e.unsure {
				witness = Extents{e.clip(e.Start, e.Start+pageSize)}
				break
			}
		}
		return s.fillAll(fd, witness)
	})
	if err != nil || witness == nil {
		return err
	}
	page := witness[0].Start
	if copyOnWrite(thread, page, page+pageSize); !isOwn(thread, page) {
		return refusal(unix.ENOMEM)
	}
	return s.use(func(fd uffd.FD) error {
		// The copy may be of another mapping's page by now. The ledger then has none there, once it has settled.
		if err := s.settle(fd); err != nil {
			return err
		}
		s.attempts[thread] = attempt{start, page, end}
		return nil
	})
}

// endAttempts forgets those that are over: that of a thread which is making a new call, and those of threads that are gone.
func (s *space) endAttempts(fd uffd.FD, caller uint32) error {
	open := maps.Clone(s.attempts)
	maps.DeleteFunc(open, func(thread uint32, _ attempt) bool {
		return thread == caller || isGone(thread)
	})
	if len(open) == len(s.attempts) {
		return nil
	}
	err := s.settle(fd)
	if err == nil {
		s.attempts = open
	}
	return err
}

// isOriginal tells a shared page's own mapping from one that has grown there.
func (s *space) isOriginal(fd uffd.FD, page uint64) (original bool, err error) {
	switch s.ledger.proofFor(page, s.attempts) {
	case byPresence: // zeros are right if it has gone
		_, errno := withZeros(fd, page, pageSize)
		return errno == unix.EEXIST, trouble(errno)
	case byKind:
		err = s.withFiller(s.ledger.extents.Within(page, page+pageSize)[0], func(fill filler) error {
			_, errno := fill(fd, page, pageSize)
			original = errno == nil || errno == unix.EEXIST
			return trouble(errno)
		})
		return original, err
	}
	return false, ErrUnsure
}

// trouble is nil for the errors that answer isOriginal's question.
func trouble(errno error) error {
	switch errno {
	case nil, unix.EEXIST, unix.EINVAL, unix.ENOENT, unix.ESRCH:
		return nil
	case unix.EAGAIN:
		return errChanging
	}
	return fmt.Errorf("filling a page: %w", errno)
}

// A proof is a way to answer it.
type proof int

const (
	noProof proof = iota
	byPresence
	byKind
)

func (l *ledger) proofFor(page uint64, attempts map[uint32]attempt) proof {
	best := byKind
	for _, a := range attempts {
		if page == a.witness {
			return byPresence
		}
		if stands := l.extents.Within(a.witness, a.witness+pageSize); a.witness < page && page < a.end && (len(stands) == 0 || stands[0].unmapped || stands[0].unsure) {
			best = noProof
		}
	}
	return best
}
