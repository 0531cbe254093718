package pager

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A space is one process's memory. The kernel refuses to fill its pages while an
// event is unread, and events are read and noted under the lock that filling
// takes. So no page is filled from a ledger that is out of date.
type space struct {
	pager  *Pager
	fd     int
	file   *os.File
	raw    syscall.RawConn
	layout Layout // at its start

	sharedRegistered bool         // guarded by the pager's releasing
	premapped        atomic.Bool  // the kernel has mapped its shared extents
	reader           atomic.Int64 // the thread that is reading the file, if one is

	mu       sync.Mutex // guards the rest
	ledger   ledger
	marksAt  uint64             // 0 if it has no marks that can be trusted
	attempts map[uint32]attempt // by thread
	growths  map[uint32]growth  // likewise
	err      error              // why an event could not be noted, after which nothing is filled
	pruned   bool               // the ledger has nothing where the process has no mapping
	faults   []uint64           // pages that threads wait for; at most one a thread
	delays   int                // tries in a row that found the memory map changing
	messages [32 * uffd.MessageBytes]byte

	lastChunk, streak int // faults in a row in one chunk
}

// errChanging says that the process is changing its memory map, and events must be read first.
var errChanging = errors.New("the memory map is changing")

// serve returns when the file is closed or past its deadline, or with what stopped it.
func (s *space) serve() (err error) {
	waitErr := s.raw.Read(func(fd uintptr) bool {
		err = s.do(uffd.FD(fd), nil)
		return err != nil
	})
	return cmp.Or(waitErr, err)
}

// do takes in what the kernel has to say, and runs step with the lock held, again
// if the memory map was changing. It leaves no fault waiting. step may be nil.
func (s *space) do(fd uffd.FD, step func() error) error {
	for s.pager.ctx.Err() == nil {
		if err := s.try(fd, step); err != errChanging {
			return err
		}
	}
	return s.pager.ctx.Err()
}

// use is do for another goroutine than the one that serves. It does nothing once the process has ended.
func (s *space) use(step func(uffd.FD) error) (err error) {
	_ = s.raw.Control(func(fd uintptr) { err = s.do(uffd.FD(fd), func() error { return step(uffd.FD(fd)) }) })
	return err
}

func (s *space) try(fd uffd.FD, step func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var heard bool
	if s.err == nil {
		heard, s.err = s.read(fd)
	}
	err := s.err
	if err == nil && s.ledger.busy {
		err = s.settle(fd)
	}
	for err == nil && len(s.faults) > 0 {
		if err = s.resolve(fd, s.faults[0]); err == nil {
			s.faults = slices.Delete(s.faults, 0, 1)
		}
	}
	if err == nil && step != nil {
		err = step()
	}
	if err != errChanging {
		s.delays = 0
	} else if step != nil || len(s.faults) > 0 {
		s.delays++
	}
	if err == errChanging && !heard {
		pause := unix.NsecToTimespec(changePause.Nanoseconds())
		_ = unix.Nanosleep(&pause, nil) // time.Sleep would take a millisecond
	}
	return err
}

// settle finds out what the events have left open, once none is on its way.
func (s *space) settle(fd uffd.FD) error {
	if _, err := s.registered(fd, probePage, pageSize); err != nil {
		return err
	}
	if s.ledger.inherited != nil {
		if err := s.readMarks(fd); err != nil {
			return err
		}
	}
	return s.ledger.settle(func(page uint64, contested bool) (bool, error) {
		mapped, err := s.registered(fd, page, pageSize)
		if !mapped || !contested {
			return mapped, err
		}
		return s.isOriginal(fd, page)
	})
}

// close returns even if a read is waiting. The tree can reach its userfaultfds in the anchor,
// and clear O_NONBLOCK for all who have them. A signal makes the read look at that flag again.
func (s *space) close() {
	for s.reader.Load() != 0 {
		_ = s.raw.Control(func(fd uintptr) { _ = unix.SetNonblock(int(fd), true) }) // the file is open while it is read
		if thread := s.reader.Load(); thread != 0 {
			_ = unix.Tgkill(os.Getpid(), int(thread), unix.SIGURG) // which Go's runtime takes as a mere hint
		}
		time.Sleep(time.Millisecond)
	}
	s.file.Close()
}

// receive starts no read once the pager is closing.
func (s *space) receive(fd uffd.FD, room []byte) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s.reader.Store(int64(unix.Gettid()))
	defer s.reader.Store(0)
	if err := s.pager.ctx.Err(); err != nil {
		return 0, err
	}
	return unix.Read(int(fd), room)
}

// read notes the faults that wait and the next event, and reports whether there was any.
func (s *space) read(fd uffd.FD) (heard bool, err error) {
	for event := false; !event && err == nil && readable(int(fd)); heard = true {
		marked := s.canMark() && eventIsNext(fd) && s.mark(fd)
		room := s.messages[:uffd.MessageBytes]
		if s.delays > patience {
			room = s.messages[:]
		}
		var n int
		if n, err = s.receive(fd, room); err == unix.EAGAIN {
			return heard, nil
		}
		for m := range slices.Chunk(uffd.Message(room[:max(n, 0)]), uffd.MessageBytes) {
			when := undated
			if marks := s.ledger.marks; marked {
				when, marked = period{marks, marks}, false
			} else if s.canMark() {
				when = period{marks, marks + 1}
			}
			event, err = event || m.Event() != uffd.Fault, errors.Join(err, s.note(m, when))
		}
		if s.canMark() && s.ledger.wantsMark() {
			s.mark(fd)
		}
	}
	return heard, err
}

func (s *space) note(m uffd.Message, when period) error {
	switch m.Event() {
	case uffd.Fault:
		if page := m.Address() &^ (pageSize - 1); !slices.Contains(s.faults, page) {
			s.faults = append(s.faults, page)
		}
	case uffd.Remove:
		start, end := m.Gone()
		s.ledger.remove(start, end, when)
	case uffd.Unmap:
		return s.ledger.unmap(m.Gone())
	case uffd.Remap:
		from, to, length := m.Moved()
		maps.DeleteFunc(s.attempts, func(_ uint32, a attempt) bool { return a.from == from })
		least, most := s.lengthsAfter(from, length)
		s.ledger.land(to, to+least, to+most)
		s.ledger.remove(to+length, to+least, period{until: when.until})
		return s.ledger.remap(from, to, length, most, when.until)
	case uffd.Fork:
		child := s.ledger.fork()
		return s.pager.serve(m.Child(), Layout{Extents: child.extents, Anonymous: s.layout.Anonymous, Marks: s.marksAt}, child)
	}
	return nil
}

// registered reports whether a range lies in one mapping whose faults come here.
// It succeeds only at a moment when every change so far has been reported.
func (s *space) registered(fd uffd.FD, start, length uint64) (bool, error) {
	switch err := fd.Probe(start, length); err {
	case nil, unix.ENOENT, unix.ESRCH:
		return err == nil, nil
	case unix.EAGAIN:
		return false, errChanging
	default:
		return false, fmt.Errorf("probing the memory map: %w", err)
	}
}

// ended reports whether the process has exited, or started another program.
func (s *space) ended(fd uffd.FD) bool { return fd.Probe(probePage, pageSize) == unix.ESRCH }

// resolve fills a page, and those around it that are worth it.
func (s *space) resolve(fd uffd.FD, page uint64) error {
	run, gap := s.ledger.extents.around(page, chunkSize)
	if gap {
		return place(fd, page, run, withZeros)
	}
	chunk := int(run.Offset / chunkSize)
	s.pager.trace.note(chunk)
	switch {
	case chunk != s.lastChunk:
		s.lastChunk, s.streak = chunk, 1
	default:
		s.streak++
	}
	if alone := s.pager.survey.note(run.Offset + page - run.Start); alone || !run.Shared && s.streak < scanStreak {
		run = run.clip(page, page+pageSize)
	}
	return s.withFiller(run, func(fill filler) error { return place(fd, page, run, fill) })
}

// isMappable reports whether an extent's pages need only be let in, with no wait for any chunk.
func (s *space) isMappable(e Extent) bool { return e.Shared && poll.Closed(s.pager.source.Whole()) }

// withFiller lends the way to fill a run, which lies in one chunk unless it is mappable.
func (s *space) withFiller(run Extent, use func(filler) error) (err error) {
	if run.unsure {
		return ErrUnsure
	}
	if s.isMappable(run) {
		return use(withMappedPages)
	}
	lendErr := s.pager.source.WithMemory(s.pager.ctx, int(run.Offset/chunkSize), func(plain []byte) {
		switch from := run.Offset % chunkSize; {
		case from+run.End-run.Start > uint64(len(plain)):
			err = errors.New("an extent lies beyond the snapshot's memory")
		case run.Shared:
			err = use(withMappedPages)
		default:
			err = use(withCopyOf(plain[from:], run.Start))
		}
	})
	return cmp.Or(lendErr, err)
}

// place tries ever smaller parts of the run. Some of its pages may be there
// already, or lie in another mapping.
func place(fd uffd.FD, page uint64, run Extent, fill filler) error {
	var errno error
	for _, part := range [...][2]uint64{{run.Start, run.End}, {page, run.End}, {page, page + pageSize}} {
		var done uint64
		if done, errno = fill(fd, part[0], part[1]-part[0]); part[0]+done > page {
			return nil
		}
	}
	switch errno {
	case unix.EAGAIN:
		return errChanging
	case unix.EEXIST, unix.ENOENT, unix.ESRCH: // filled meanwhile, unmapped, or gone
		_ = fd.Wake(page, pageSize) // fails only when the process is gone
		return nil
	}
	return fmt.Errorf("filling a page: %w", errno)
}
