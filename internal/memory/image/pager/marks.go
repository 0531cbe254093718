package pager

import (
	"math/bits"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// A fork's event may come after those of removals that followed the fork. So once the pager has
// heard of a removal, it leaves a mark in the process that a fork copies. A child that has the
// mark was forked after the removal began, and has no doubt about those pages.
//
// The marks are counted in which pages of a spare mapping are registered, since that is all that the
// pager can change while events are on their way. The count is in a Gray code: each step changes
// one page, so no fork sees half of one. A last page stays registered, to show that the mapping is there.
const (
	markBits  = 6
	markCodes = 1 << markBits
)

// MarkBytes is the size of that mapping.
var MarkBytes = (markBits + 1) * pageSize

// codeOf has a bit set for each page that is not registered.
func codeOf(marks int) uint {
	n := uint(marks % markCodes)
	return n ^ n>>1
}

// marksFrom returns the lowest count that has a code, and is at least some other. The true one is never lower.
func marksFrom(code uint, least int) int {
	for codeOf(least) != code {
		least++
	}
	return least
}

// clearMarks is for a process that has not run yet.
func (s *space) clearMarks(fd uffd.FD) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.marksAt != 0 && (s.ledger.marks != 0 || fd.Register(s.marksAt, MarkBytes, uffd.Missing) != nil) {
		s.marksAt = 0
	}
	return nil
}

// mark follows the events that have just been noted. It needs the lock.
func (s *space) mark(fd uffd.FD) {
	if s.marksAt == 0 || !s.ledger.wantsMark() || !s.pager.guarded.Load() {
		return
	}
	before, after := codeOf(s.ledger.marks), codeOf(s.ledger.marks+1)
	page := s.marksAt + uint64(bits.TrailingZeros(before^after))*pageSize
	var err error
	if after > before {
		err = fd.Unregister(page, pageSize)
	} else {
		err = fd.Register(page, pageSize, uffd.Missing)
	}
	if err != nil { // it has ended, or has unmapped what it never mapped
		s.marksAt = 0
		return
	}
	s.ledger.marks++
}

// marksOfChild returns how many marks a new child has at least, and their address. That is 0 if they cannot be
// read, as when the child has already begun to change its memory map. Its count then says only what is settled.
func (s *space) marksOfChild(child uffd.FD) (marks int, at uint64) {
	settled := s.ledger.settledMarks
	if s.marksAt == 0 {
		return settled, 0
	}
	var code uint
	for bit := range uint64(markBits + 1) {
		switch child.Probe(s.marksAt+bit*pageSize, pageSize) {
		case nil:
		case unix.ENOENT:
			code |= 1 << bit
		default:
			return settled, 0
		}
	}
	if code >= markCodes || marksFrom(code, settled) > s.ledger.marks {
		return settled, 0
	}
	return marksFrom(code, settled), s.marksAt
}
