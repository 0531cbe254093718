// Package pager fills the anonymous memory of an ordinary process tree from an
// image, page fault by page fault, while the tree frees, moves and forks it.
//
// When the last descriptor of a userfaultfd closes, its missing pages turn into
// zeros. So the pager leaves a descriptor of each in flight in a socket, the
// anchor, which the tree itself holds open. Whatever else dies, a process that
// touches a missing page waits until it is killed.
package pager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/snapshot"
)

const (
	chunkSize = snapshot.ChunkSize
	// maxSpaces is below the 253 descriptors that one message can carry.
	maxSpaces = 200
	// changePause is the wait for a process to finish changing its memory map.
	changePause = 20 * time.Microsecond
)

var pageSize = uint64(os.Getpagesize())

// A Source is a snapshot's memory. *image.Image is one.
type Source interface {
	WithMemory(ctx context.Context, chunk int, use func(plain []byte)) error
}

// A Pager serves one process tree.
type Pager struct {
	source Source
	fail   func(error)
	anchor *os.File // the end in which descriptors wait
	sender *os.File

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex // guards the rest
	spaces   []*space
	anchored bool // a message waits in the anchor
}

// New returns a pager with nothing to serve yet. It calls fail when it cannot
// supply a page. The tree is then stuck, and must be killed.
func New(source Source, fail func(error)) (*Pager, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("making an anchor for userfaultfds: %w", err)
	}
	p := &Pager{source: source, fail: fail, anchor: os.NewFile(uintptr(pair[0]), "anchor"), sender: os.NewFile(uintptr(pair[1]), "anchor")}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p, nil
}

// Anchor returns the socket that the tree must hold open. The pager owns it.
func (p *Pager) Anchor() *os.File { return p.anchor }

// Serve takes over a process's userfaultfd, which must report forks, remaps,
// removals and unmaps. Registered pages outside the extents are zeros by right.
// Even after an error the descriptor stays open until Close.
func (p *Pager) Serve(uffd int, extents Extents) error {
	unix.CloseOnExec(uffd)
	_ = unix.SetNonblock(uffd, true) // fails only for a bad descriptor, as the anchoring then does
	s := &space{pager: p, fd: uffd, file: os.NewFile(uintptr(uffd), "userfaultfd"), extents: extents}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		s.file.Close()
		return p.ctx.Err()
	}
	p.spaces = append(p.spaces, s)
	if err := p.moor(); err != nil {
		return err
	}
	p.spaces = slices.DeleteFunc(p.spaces, func(old *space) bool {
		return old != s && ended(uintptr(old.fd)) && old.file.SetReadDeadline(time.Unix(1, 0)) == nil
	})
	p.running.Go(func() {
		if err := s.serve(); errors.Is(err, os.ErrDeadlineExceeded) {
			s.file.Close()
		} else if p.ctx.Err() == nil {
			p.fail(err)
		}
	})
	return nil
}

// moor replaces the message in the anchor by one with every userfaultfd.
func (p *Pager) moor() error {
	if len(p.spaces) > maxSpaces {
		return fmt.Errorf("it runs more than %d forked processes", maxSpaces)
	}
	fds := make([]int, len(p.spaces))
	for i, s := range p.spaces {
		fds[i] = s.fd
	}
	if err := unix.Sendmsg(int(p.sender.Fd()), []byte{0}, unix.UnixRights(fds...), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); err != nil {
		return fmt.Errorf("anchoring a userfaultfd: %w", err)
	}
	if p.anchored {
		// With no room given for them, the old message's descriptors are dropped.
		_, _, _ = unix.Recvfrom(int(p.anchor.Fd()), make([]byte, 1), unix.MSG_DONTWAIT)
	}
	p.anchored = true
	return nil
}

// Close stops serving. A process that still runs is left waiting.
func (p *Pager) Close() {
	p.mu.Lock()
	p.cancel()
	spaces := p.spaces
	p.mu.Unlock()
	for _, s := range spaces {
		s.file.Close()
	}
	p.running.Wait()
	p.sender.Close()
	p.anchor.Close()
}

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
}

func (s *space) serve() (err error) {
	if s.raw, err = s.file.SyscallConn(); err != nil {
		return err
	}
	buf := make([]byte, 32*messageSize)
	for {
		n, err := s.read(buf)
		if err != nil {
			return err
		}
		for m := range slices.Chunk(buf[:n], messageSize) {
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

func (s *space) note(m message) error {
	switch m.event() {
	case eventFault:
		if page := m.arg(1) &^ (pageSize - 1); !slices.Contains(s.faults, page) {
			s.faults = append(s.faults, page)
		}
	case eventRemove, eventUnmap:
		s.extents = s.extents.Without(m.arg(0), m.arg(1))
	case eventRemap:
		s.extents = s.extents.moved(m.arg(0), m.arg(1), m.arg(2))
	case eventFork:
		return s.pager.Serve(m.childFD(), s.extents)
	}
	return nil
}

// resolve fills a page and its neighbours. The fault is not settled if the
// process is changing its memory map, and events must be read first.
func (s *space) resolve(page uint64) (settled bool, err error) {
	run, gap := s.extents.around(page)
	if gap {
		return s.place(page, run, nil)
	}
	lendErr := s.pager.source.WithMemory(s.pager.ctx, int(run.Offset/chunkSize), func(plain []byte) {
		from := run.Offset % chunkSize
		if from+run.End-run.Start > uint64(len(plain)) {
			err = errors.New("an extent lies beyond the snapshot's memory")
			return
		}
		settled, err = s.place(page, run, plain[from:])
	})
	return settled, cmp.Or(lendErr, err)
}

// place tries ever smaller parts of the run. Some of its pages may be there
// already, or lie in another mapping.
func (s *space) place(page uint64, run Extent, data []byte) (settled bool, err error) {
	controlErr := s.raw.Control(func(fd uintptr) {
		var errno unix.Errno
		for _, part := range [...][2]uint64{{run.Start, run.End}, {page, run.End}, {page, page + pageSize}} {
			from := data
			if data != nil {
				from = data[part[0]-run.Start:]
			}
			var done uint64
			if done, errno = fill(fd, part[0], part[1]-part[0], from); part[0]+done > page {
				settled = true
				return
			}
		}
		switch errno {
		case unix.EAGAIN:
		case unix.EEXIST, unix.ENOENT, unix.ESRCH: // filled meanwhile, unmapped, or gone
			wake(fd, page)
			settled = true
		default:
			err = fmt.Errorf("filling a page: %w", errno)
		}
	})
	return settled, cmp.Or(controlErr, err)
}
