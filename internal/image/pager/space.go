package pager

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/image/uffd"
	"github.com/forktree/forktree/internal/poll"
)

// A space is one process's memory. One goroutine reads its events and fills its
// pages, and the kernel refuses to fill while an event is unread. So no page is
// filled from extents that are out of date.
type space struct {
	pager   *Pager
	fd      int
	file    *os.File
	raw     syscall.RawConn
	extents Extents
	faults  []uint64 // pages that threads wait for; at most one a thread

	lastChunk, streak int // faults in a row in one chunk
}

func (s *space) serve() (err error) {
	if s.raw, err = s.file.SyscallConn(); err != nil {
		return err
	}
	buf := make([]byte, 32*uffd.MessageBytes)
	for {
		n, err := s.read(buf)
		if err != nil {
			return err
		}
		for m := range slices.Chunk(buf[:n], uffd.MessageBytes) {
			err = errors.Join(err, s.note(m))
		}
		for err == nil && len(s.faults) > 0 {
			var settled bool
			if settled, err = s.resolve(s.faults[0]); !settled {
				break
			}
			s.faults = slices.Delete(s.faults, 0, 1)
		}
		if err != nil {
			return err
		}
	}
}

// read waits for messages, but only briefly if there are faults to try again.
func (s *space) read(buf []byte) (n int, err error) {
	waitErr := s.raw.Read(func(fd uintptr) bool {
		n, err = unix.Read(int(fd), buf)
		return err != unix.EAGAIN || len(s.faults) > 0
	})
	if waitErr == nil && (err == unix.EAGAIN || err == unix.EINTR) {
		pause := unix.NsecToTimespec(changePause.Nanoseconds())
		_ = unix.Nanosleep(&pause, nil) // time.Sleep would take a millisecond
		return 0, nil
	}
	return n, cmp.Or(waitErr, err)
}

func (s *space) note(m uffd.Message) error {
	switch m.Event() {
	case uffd.Fault:
		if page := m.Address() &^ (pageSize - 1); !slices.Contains(s.faults, page) {
			s.faults = append(s.faults, page)
		}
	case uffd.Remove, uffd.Unmap:
		s.extents = s.extents.Without(m.Gone())
	case uffd.Remap:
		s.extents = s.extents.moved(m.Moved())
	case uffd.Fork:
		return s.pager.Serve(m.Child(), s.extents)
	}
	return nil
}

// resolve fills a page, and those around it that are worth it. The fault is not
// settled if the process is changing its memory map, and events must be read first.
func (s *space) resolve(page uint64) (settled bool, err error) {
	run, gap := s.extents.around(page, chunkSize)
	if gap {
		return s.place(page, run, withZeros)
	}
	if run.Shared && poll.Closed(s.pager.source.Whole()) {
		run, _ = s.extents.around(page, sharedWindow)
		return s.place(page, run, withMappedPages)
	}
	chunk := int(run.Offset / chunkSize)
	if chunk != s.lastChunk {
		s.lastChunk, s.streak = chunk, 0
	}
	if s.streak++; !run.Shared && s.streak < scanStreak {
		run = run.clip(page, page+pageSize)
	}
	lendErr := s.pager.source.WithMemory(s.pager.ctx, chunk, func(plain []byte) {
		switch from := run.Offset % chunkSize; {
		case from+run.End-run.Start > uint64(len(plain)):
			err = errors.New("an extent lies beyond the snapshot's memory")
		case run.Shared:
			settled, err = s.place(page, run, withMappedPages)
		default:
			settled, err = s.place(page, run, withCopyOf(plain[from:], run.Start))
		}
	})
	return settled, cmp.Or(lendErr, err)
}

// place tries ever smaller parts of the run. Some of its pages may be there
// already, or lie in another mapping.
func (s *space) place(page uint64, run Extent, fill filler) (settled bool, err error) {
	controlErr := s.raw.Control(func(fd uintptr) {
		var errno error
		for _, part := range [...][2]uint64{{run.Start, run.End}, {page, run.End}, {page, page + pageSize}} {
			var done uint64
			if done, errno = fill(uffd.FD(fd), part[0], part[1]-part[0]); part[0]+done > page {
				settled = true
				return
			}
		}
		switch errno {
		case unix.EAGAIN:
		case unix.EEXIST, unix.ENOENT, unix.ESRCH: // filled meanwhile, unmapped, or gone
			_ = uffd.FD(fd).Wake(page, pageSize) // fails only when the process is gone
			settled = true
		default:
			err = fmt.Errorf("filling a page: %w", errno)
		}
	})
	return settled, cmp.Or(controlErr, err)
}
