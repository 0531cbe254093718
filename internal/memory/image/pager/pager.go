// Package pager fills the memory of an ordinary process tree from an
// image, page fault by page fault, while the tree frees, moves and forks it.
// Once the image is whole it fills the rest unasked, and leaves faults to the kernel.
//
// What a page holds never depends on the order in which the kernel reports such
// changes (see ledger). Where the pager cannot be sure, it has the tree killed.
//
// When the last descriptor of a userfaultfd closes, its missing pages turn into
// zeros. So the pager leaves a descriptor of each in flight in a socket, the
// anchor, which the tree itself holds open. Whatever else dies, a process that
// touches a missing page waits until it is killed.
package pager

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

const (
	chunkSize = snapshot.ChunkSize
	// Copying is dear, so pages are copied one by one until a streak of faults
	// shows that the process is going through the whole chunk.
	scanStreak = 3
	// maxSpaces is twice the tasks that a server may have, since one that has ended counts until the next fork.
	maxSpaces = 2048
	// perMessage is below the 253 descriptors that one message can carry.
	perMessage = 200
	// changePause is the wait for a process to finish changing its memory map.
	changePause = 20 * time.Microsecond
	// After so many events in a row have kept a page from being filled, they are read in batches. That leaves
	// moments at which none is on its way, but dates them less exactly.
	patience = 1000
	// probePage is any valid address.
	probePage = 1 << 20
)

var pageSize = uint64(os.Getpagesize())

// A Source is a snapshot's memory. *image.Image is one.
type Source interface {
	WithMemory(ctx context.Context, chunk int, use func(plain []byte)) error
	Whole() <-chan struct{}
}

// A Layout is a process's memory as it is restored.
type Layout struct {
	Extents Extents
	// Anonymous holds the addresses of its private mappings that have no file. Offsets mean nothing here.
	Anonymous Extents
	// PageTable is the path of its pagemap under /proc.
	PageTable string
	// PID is its number in its own namespace. That of a child which it forks later is not known.
	PID int
	// OuterPID finds its number in the pager's namespace. Only Premap needs it.
	OuterPID func() (int, error)
	// Marks is the address of a mapping of MarkBytes that the process never uses, or 0. See marks.go.
	Marks uint64
}

// A Pager serves one process tree.
type Pager struct {
	source Source
	fail   func(error)
	anchor *os.File // the end in which descriptors wait
	sender *net.UnixConn

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	guarded atomic.Bool
	trace   trace
	premaps bool

	survey   survey
	gathered Gathered

	releasing   sync.Mutex // guards the next two, and is held while mappings are registered or unregistered
	everShared  []Extent   // those of all processes, in no order
	sharedMoved bool

	mu       sync.Mutex // guards the rest
	spaces   []*space
	anchored int // how many messages wait in the anchor
}

// New returns a pager with nothing to serve yet. It calls fail when it cannot
// supply a page. The tree is then stuck, and must be killed.
func New(source Source, fail func(error)) (*Pager, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("making an anchor for userfaultfds: %w", err)
	}
	anchor, far := os.NewFile(uintptr(pair[0]), "anchor"), os.NewFile(uintptr(pair[1]), "anchor")
	defer far.Close()
	sender, err := net.FileConn(far)
	if err != nil {
		anchor.Close()
		return nil, err
	}
	p := &Pager{source: source, fail: fail, anchor: anchor, sender: sender.(*net.UnixConn)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.running.Go(func() { p.stopped(p.supervise()) })
	return p, nil
}

func (p *Pager) stopped(err error) {
	if p.ctx.Err() == nil {
		p.fail(err)
	}
}

// Premap has the kernel map all shared pages before the tree runs, which is quick if they are huge.
// The source must be whole before the tree's restore begins.
func (p *Pager) Premap() { p.premaps = true }

// Anchor returns the socket that the tree must hold open, and that whoever starts
// the tree must first give to Intercept. The pager owns it.
func (p *Pager) Anchor() *os.File { return p.anchor }

// Serve takes over a process's userfaultfd, which must report forks, remaps,
// removals and unmaps. Registered pages outside the extents are zeros by right.
// Even after an error the descriptor stays open until Close.
func (p *Pager) Serve(fd int, layout Layout) error {
	return p.serve(fd, layout, ledger{extents: layout.Extents})
}

func (p *Pager) serve(fd int, layout Layout, l ledger) error {
	unix.CloseOnExec(fd)
	_ = unix.SetNonblock(fd, true) // fails only for a bad descriptor, as the anchoring then does
	s := &space{
		pager: p, fd: fd, file: os.NewFile(uintptr(fd), "userfaultfd"), layout: layout, marksAt: layout.Marks,
		ledger: l, pruned: l.inherited == nil, attempts: map[uint32]attempt{}, growths: map[uint32]growth{},
	}
	s.raw, _ = s.file.SyscallConn() // fails only for a nil file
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
		if old == s || !old.mu.TryLock() { // it may be about to add a child
			return false
		}
		defer old.mu.Unlock()
		return old.ended(uffd.FD(old.fd)) && old.file.SetReadDeadline(time.Unix(1, 0)) == nil
	})
	p.running.Go(func() {
		if err := s.serve(); errors.Is(err, os.ErrDeadlineExceeded) {
			s.file.Close()
		} else {
			p.stopped(err)
		}
	})
	return nil
}

// moor replaces the messages in the anchor by ones with every userfaultfd.
func (p *Pager) moor() error {
	if len(p.spaces) > maxSpaces {
		return fmt.Errorf("it runs more than %d forked processes", maxSpaces)
	}
	fds := make([]int, len(p.spaces))
	for i, s := range p.spaces {
		fds[i] = s.fd
	}
	old := p.anchored
	for some := range slices.Chunk(fds, perMessage) {
		if _, _, err := p.sender.WriteMsgUnix([]byte{0}, unix.UnixRights(some...), nil); err != nil {
			return fmt.Errorf("anchoring a userfaultfd: %w", err)
		}
		p.anchored++
	}
	for range old {
		// With no room given for them, an old message's descriptors are dropped.
		_, _, _ = unix.Recvfrom(int(p.anchor.Fd()), make([]byte, 1), unix.MSG_DONTWAIT)
		p.anchored--
	}
	return nil
}

// Close stops serving. A process that still runs is left waiting.
func (p *Pager) Close() {
	p.mu.Lock()
	p.cancel()
	spaces := p.spaces
	p.mu.Unlock()
	for _, s := range spaces {
		s.close()
	}
	p.sender.Close()
	p.running.Wait()
	p.anchor.Close()
}
