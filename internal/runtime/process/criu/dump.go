package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/checkpoint-restore/go-criu/v8/crit"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pagemap"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pstree"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/runtime/process/criu/inotify"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// lazyFlag marks the pages that CRIU can restore without: private anonymous ones.
const lazyFlag = 2

// A Checkpoint is what a restore needs to know beside the folder Images.
type Checkpoint struct {
	PID     int            // the server's first process
	Account warden.Account // that it runs as
	Output  string         // the pipe that it printed to, as /proc names it
	// The parts of a pager.Layout, for each process.
	Extents, Anonymous map[int]pager.Extents
	Marks              map[int]uint64
	// CopyBytes is the memory that each clone may come to hold without writing to it.
	CopyBytes  int64
	PagesBytes int64          // all that its processes had
	Files      []string       // regular files that are open or mapped
	Options    []SocketOption // those that CRIU may lose
	Loops      []LoopEnd      // of the TCP connections from the server to itself
	Locks      map[int][]Lock // by process
	Timed      []string       // the images in which a timer of the kernel's is set
	Sleeps     []Sleep
	Holdings   map[int][]holding // by process
	Datagrams  []Datagram
	Inotify    []inotify.Queue
	Origins    map[int]Origin // by process
}

// ErrNothingLazy is chance: CRIU 3.17 takes all of a process's pages for stack
// if one of its threads has stopped on a page boundary. Such a checkpoint would
// be copied whole into every clone, with the areas that a clone must not inherit.
var ErrNothingLazy = errors.New("CRIU marked none of its pages as lazy; deploy again")

// errTooLarge is for pages that cost the server nothing, and that CRIU saves all the same.
var errTooLarge = errors.New("it is larger than the server's limit on memory. Memory that has only been read counts too, where it has huge pages, " +
	"and so does that which dozens of processes share; raise memory_limit_mb in the manifest")

// Dump saves the server, and leaves it stopped. It writes the pages that a pager
// can supply to memory, and all else to the jail's folder Images. With share,
// clones will map most pages and not copy them.
func (t *Tool) Dump(ctx context.Context, j *jail.Jail, cell *jail.Cell, pid int, memory io.Writer, share bool) (Checkpoint, error) {
	c, err := t.dump(ctx, j, cell, pid, memory, share)
	if err != nil {
		err = blame(err)
	}
	return c, err
}

// unsupported matches CRIU's complaints about a kind of thing that it cannot save.
var unsupported = regexp.MustCompile(`Can't dump file \d+ of that type|Can't lookup mount|Unknown shit|non-regular mapping|` +
	`Unsupported (proto|family|type)|Unknown socket collected|External socket|half of stream`)

// unsavedFile matches its complaints about a deleted file.
var unsavedFile = regexp.MustCompile(`Can't link remap to|Can't dump ghost file`)

// blame asks for a change to the server only if CRIU has named something of the server's.
func blame(err error) error {
	if unsupported.MatchString(err.Error()) {
		return fmt.Errorf("the server cannot be checkpointed: %w; before it reports ready it must close devices, "+
			"and sockets other than TCP, UDP and Unix ones", err)
	}
	if unsavedFile.MatchString(err.Error()) {
		return fmt.Errorf("the server holds a deleted file that clones cannot be given, such as one that came with its image, or one of over 2 GB; "+
			"it must close that before it reports ready, or leave it in place: %w", err)
	}
	return fmt.Errorf("the checkpoint failed: %w", err)
}

func (t *Tool) dump(ctx context.Context, j *jail.Jail, cell *jail.Cell, pid int, memory io.Writer, share bool) (Checkpoint, error) {
	const work = "run/dump"
	c := Checkpoint{PID: pid, Extents: map[int]pager.Extents{}, Anonymous: map[int]pager.Extents{}, Holdings: map[int][]holding{}}
	c.Marks, c.Origins = map[int]uint64{}, map[int]Origin{}
	var err error
	c.Output, err = os.Readlink(cell.Path(fmt.Sprint("/proc/1/fd/", warden.OutputFD)))
	room, raiseErr := cell.RaiseMemoryLimit()
	if err := errors.Join(err, raiseErr, j.Root.Mkdir(Images, 0o700), j.Root.Mkdir(work, 0o700)); err != nil {
		return c, err
	}
	// A deleted file is copied, and the cell's limit on memory bounds those. One that has another name left, as every
	// semaphore from sem_open has, gets a further link in its own file system, which each restore removes.
	order := t.imageOrder("dump", Images, work, "--tree", fmt.Sprint(pid), "--leave-stopped", "--skip-in-flight", "--ghost-limit", "2047M", "--link-remap")
	if j.HasImage() { // an overlay has no file handles, so CRIU must search for what inotify watches
		order.Argv = append(order.Argv, "--irmap-scan-path", warden.ImageRoot)
	}
	if err = run(ctx, j, cell, order, work); err != nil && cell.RanOutOfMemory() {
		return c, errTooLarge
	}
	if cell.Err() == nil {
		err = cmp.Or(checkIPC(cell), err) // it says more than CRIU does about a segment
	}
	if err != nil {
		return c, err
	}
	if c.Loops, err = readLoops(cell); err != nil {
		return c, err
	}
	if c.Options, err = readUnsaved(cell, c.Loops); err != nil {
		return c, err
	}
	if c.Datagrams, err = readDatagrams(cell); err != nil {
		return c, err
	}
	s := splitter{root: j.Root, memory: memory, room: room, shares: share}
	if c.Inotify, err = s.inotifyQueues(cell); err != nil {
		return c, err
	}
	processes, err := s.decode("pstree.img", &pstree.PstreeEntry{})
	if err == nil {
		err = s.shareClocks(processes.Entries)
	}
	if err != nil {
		return c, err
	}
	for _, entry := range processes.Entries {
		process := entry.Message.(*pstree.PstreeEntry)
		pid := int(process.GetPid())
		smaps, err := os.ReadFile(cell.Path(fmt.Sprintf("/proc/%d/smaps", pid)))
		if err == nil && len(smaps) == 0 {
			continue // a zombie has no memory
		}
		if err == nil {
			c.Origins[pid], err = s.keepOrigin(cell, pid, string(smaps))
		}
		var pinned []uint64
		if err == nil {
			pinned, err = s.pinned(process.Threads)
		}
		if err == nil {
			c.Extents[pid], err = s.split(pid, string(smaps), pinned)
		}
		if err == nil {
			err = s.spareReservations(pid)
		}
		if err == nil && share {
			c.Extents[pid], err = s.share(pid, pinned, c.Extents[pid])
		}
		if err == nil {
			c.Anonymous[pid], err = s.anonymous(pid)
		}
		if err == nil {
			c.Marks[pid], err = s.addMarks(pid)
		}
		if err == nil {
			c.Holdings[pid], err = readHoldings(cell, pid, c.Extents[pid])
		}
		if err != nil {
			return c, fmt.Errorf("reading the checkpoint of process %d: %w", pid, err)
		}
	}
	c.CopyBytes, c.PagesBytes = s.allBytes-c.sharedBytes(), s.allBytes
	if c.Timed, err = s.prepareTimers(); err != nil {
		return c, err
	}
	for _, entry := range processes.Entries {
		process := entry.Message.(*pstree.PstreeEntry)
		if _, alive := c.Extents[int(process.GetPid())]; alive {
			sleeps, err := s.sleeps(cell, int(process.GetPid()), process.Threads)
			if err != nil {
				return c, err
			}
			c.Sleeps = append(c.Sleeps, sleeps...)
		}
	}
	if c.Locks, err = s.locks(); err != nil {
		return c, err
	}
	c.Files, err = s.files()
	return c, err
}

// wipedOnFork returns the areas that a process has asked not to pass on. The
// vDSO's getrandom keeps its state in one, and so Go's crypto/rand does. CRIU
// would copy them, but a clone is a fork.
func wipedOnFork(smaps string) (areas []pager.Extent) {
	var area pager.Extent
	for line := range strings.Lines(smaps) {
		if flags, ok := strings.CutPrefix(line, "VmFlags:"); ok && slices.Contains(strings.Fields(flags), "wf") {
			areas = append(areas, area)
		} else if first, _, _ := strings.Cut(line, " "); !strings.HasSuffix(first, ":") {
			fmt.Sscanf(first, "%x-%x", &area.Start, &area.End)
		}
	}
	return areas
}

type splitter struct {
	root     *os.Root
	memory   io.Writer
	shares   bool   // clones will map long runs of pages
	size     uint64 // of memory so far
	allBytes int64  // with the pages that are not lazy
	room     int64  // the most that allBytes may be
}

func (s *splitter) decode(name string, entry proto.Message) (*crit.CriuImage, error) {
	file, err := s.root.Open(path.Join(Images, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return crit.New(file, nil, "", false, false).Decode(entry)
}

// split moves a process's lazy pages to memory, and rewrites its page map and
// its file of pages to hold only the others.
func (s *splitter) split(pid int, smaps string, pinned []uint64) (pager.Extents, error) {
	wiped := wipedOnFork(smaps)
	var archives pager.Extents
	if s.shares {
		archives = classArchives(smaps)
	}
	name := fmt.Sprintf("pagemap-%d.img", pid)
	index, err := s.decode(name, &pagemap.PagemapHead{})
	if err != nil {
		return nil, err
	}
	pagesName := pagesOf(index)
	pages, err := s.root.Open(pagesName)
	if err != nil {
		return nil, err
	}
	defer pages.Close()
	if err := s.root.Remove(pagesName); err != nil {
		return nil, err
	}

	layoutName := fmt.Sprintf("mm-%d.img", pid)
	layout, err := s.decode(layoutName, &mm.MmEntry{})
	if err != nil {
		return nil, err
	}
	space := layout.Entries[0].Message.(*mm.MmEntry)

	var lazy, eager pager.Extents // with offsets into pages
	var offset uint64
	anyLazy := false
	runs := slices.Clone(index.Entries[1:])
	index.Entries = index.Entries[:1]
	for _, entry := range runs {
		run := entry.Message.(*pagemap.PagemapEntry)
		e := extentOf(run, offset)
		offset += e.End - e.Start
		// The kernel does not wait for the pages behind /proc/PID/cmdline and environ.
		if e.Start < space.GetMmEnvEnd() && space.GetMmArgStart() < e.End {
			run.Flags = new(run.GetFlags() &^ lazyFlag)
		}
		if run.GetFlags()&lazyFlag != 0 {
			lazy, anyLazy = append(lazy, e), true
			continue
		}
		detached, rest := detach(space, e, archives)
		lazy, eager = append(lazy, detached...), append(eager, rest...)
		for _, part := range rest {
			index.Entries = append(index.Entries, &crit.CriuEntry{Message: narrowed(run, part)})
		}
	}
	if info, err := pages.Stat(); err != nil || uint64(info.Size()) != offset {
		return nil, errors.New("this version of CRIU lays its pages out in an unknown way; use one from 3.17 to 4.2")
	}
	if !anyLazy {
		return nil, ErrNothingLazy
	}
	if s.allBytes += int64(offset); s.allBytes > s.room {
		return nil, errTooLarge
	}
	for _, area := range wiped {
		lazy = lazy.Without(area.Start, area.End)
	}
	if s.shares {
		lazy = bridge(space, lazy, eager, wiped, pinned)
	}
	if lazy, err = s.store(pages, lazy); err != nil {
		return nil, err
	}
	return lazy, errors.Join(
		s.rewrite(pagesName, func(f *os.File) error { return errors.Join(gather(f, pages, eager), wipe(f, eager, wiped)) }),
		s.encode(name, index), s.encode(layoutName, layout),
	)
}

// pagesOf returns the name of the file that a page map describes.
func pagesOf(index *crit.CriuImage) string {
	return fmt.Sprintf("%s/pages-%d.img", Images, index.Entries[0].Message.(*pagemap.PagemapHead).GetPagesId())
}

func extentOf(run *pagemap.PagemapEntry, offset uint64) pager.Extent {
	count := max(run.GetNrPages(), uint64(run.GetCompatNrPages())) // CRIU 4.2 moved it to the first
	return pager.Extent{Start: run.GetVaddr(), End: run.GetVaddr() + count*uint64(os.Getpagesize()), Offset: offset}
}

// anonymous returns the addresses of a process's private mappings that have no file.
func (s *splitter) anonymous(pid int) (areas pager.Extents, err error) {
	image, err := s.decode(fmt.Sprintf("mm-%d.img", pid), &mm.MmEntry{})
	if err != nil {
		return nil, err
	}
	for _, area := range image.Entries[0].Message.(*mm.MmEntry).Vmas {
		if isAnonymous(area) {
			areas = append(areas, pager.Extent{Start: area.GetStart(), End: area.GetEnd()})
		}
	}
	return areas, nil
}

func gather(to io.Writer, pages *os.File, extents pager.Extents) error {
	buffer := make([]byte, 1<<20)
	for _, e := range extents {
		if _, err := io.CopyBuffer(struct{ io.Writer }{to}, io.NewSectionReader(pages, int64(e.Offset), int64(e.End-e.Start)), buffer); err != nil {
			return err
		}
	}
	return nil
}

// wipe zeroes the areas in a file that holds the extents one after another. It is
// for the pages that CRIU restores itself, such as locked ones.
func wipe(file *os.File, extents pager.Extents, areas []pager.Extent) (err error) {
	var offset uint64
	for _, e := range extents {
		for _, area := range areas {
			if start, end := max(e.Start, area.Start), min(e.End, area.End); start < end {
				err = errors.Join(err, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset+start-e.Start), int64(end-start)))
			}
		}
		offset += e.End - e.Start
	}
	return err
}

func (s *splitter) rewrite(name string, write func(*os.File) error) error {
	file, err := s.root.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func (s *splitter) files() (names []string, err error) {
	all, err := s.decode("files.img", &fdinfo.FileEntry{})
	if err != nil {
		return nil, err
	}
	for _, entry := range all.Entries {
		if file := entry.Message.(*fdinfo.FileEntry).GetReg(); file.GetMode()&unix.S_IFMT == unix.S_IFREG {
			names = append(names, file.GetName())
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
