package pager

import (
	"bytes"
	"fmt"
	"math"
	"math/bits"
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// A fork's event may come after those of removals that followed the fork. But a thread that frees pages
// waits until its event has been read, and only then empties them. So while it waits, the pager leaves a
// mark in the process that a fork copies. A child without the mark has the pages. One with it was forked
// after the removal began, and may be given zeros.
//
// The marks are counted in which pages of a spare mapping are registered, since that is all that the
// pager can change while events are on their way. The count is in a Gray code: each step changes
// one page, so no fork sees half of one. A last page stays registered, to show that the mapping is there.
const (
	markBits  = 16
	markCodes = 1 << markBits
)

// MarkBytes is the size of that mapping.
var MarkBytes = (markBits + 1) * pageSize

// A period dates a change by the count of marks. The change had no effect while
// there were fewer than from, and had begun once there were until.
type period struct{ from, until int }

var undated = period{0, math.MaxInt}

// codeOf has a bit set for each page that is not registered.
func codeOf(marks int) uint {
	n := uint(marks % markCodes)
	return n ^ n>>1
}

// countsWith returns the lowest and the highest count from least to most that have a code. The first is the greater if none has.
func countsWith(code uint, least, most int) (lowest, highest int) {
	n := 0
	for ; code != 0; code >>= 1 {
		n ^= int(code)
	}
	return least + (n-least)&(markCodes-1), most - (most-n)&(markCodes-1)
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

func (s *space) canMark() bool {
	return s.marksAt != 0 && s.ledger.inherited == nil && s.pager.guarded.Load()
}

// mark adds one, and reports whether it could. It needs the lock.
func (s *space) mark(fd uffd.FD) bool {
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
		return false
	}
	s.ledger.marks++
	return true
}

// eventIsNext is for a descriptor that has just been readable. A fault would make it that too, and
// unlike an event a fault can be withdrawn, by a signal.
func eventIsNext(fd uffd.FD) bool {
	if fd.Probe(probePage, pageSize) != unix.EAGAIN {
		return false
	}
	info, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd)) // without it the answer is no
	return bytes.Contains(info, []byte("\npending:\t0\n")) && readable(int(fd))
}

// readMarks tells a child's ledger how many marks it was forked with.
func (s *space) readMarks(fd uffd.FD) error {
	var code uint
	for bit := uint64(0); bit <= markBits && s.marksAt != 0; bit++ {
		registered, err := s.registered(fd, s.marksAt+bit*pageSize, pageSize)
		if err != nil {
			return err
		}
		if !registered {
			code |= 1 << bit
		}
	}
	inherited := s.ledger.inherited
	lowest, highest := countsWith(code, inherited.least, inherited.most)
	if s.marksAt == 0 || code >= markCodes || lowest > highest {
		s.marksAt, lowest, highest = 0, inherited.least, inherited.most
	}
	s.ledger.inherit(lowest, highest)
	return nil
}
