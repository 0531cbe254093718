package criu

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit"
	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/fown"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/regfile"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/memory/image/pager"
)

const (
	// memoryPath is the made-up name under which CRIU is handed the snapshot's memory.
	memoryPath = "run/memory"
	// minShared keeps the number of mappings down, since each takes time to restore.
	minShared = 128 << 10
	// A run of leastAligned bytes has the same place in a huge page of the snapshot as in one of its own
	// addresses. The kernel then maps 2 MiB of it with each fault. The padding adds at most an eighth.
	hugePage, leastAligned = 2 << 20, 16 << 20

	// The status of an area, in CRIU's terms.
	plainAnonymous = 0x201
	privateFile    = 0x41
	heapArea       = 0x20 // added for the area that brk grows
)

// share rewrites a process's checkpoint, so that its long runs of pages are
// restored as private mappings of the snapshot's memory. It marks them in the
// extents that it returns.
func (s *splitter) share(pid int, pinned []uint64, extents pager.Extents) (pager.Extents, error) {
	// With one entry for all, CRIU would hand a child its parent's mapping, whatever their offsets.
	fileID, err := s.addMemoryFile()
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("mm-%d.img", pid)
	image, err := s.decode(name, &mm.MmEntry{})
	if err != nil {
		return nil, err
	}
	space := image.Entries[0].Message.(*mm.MmEntry)
	var areas []*vma.VmaEntry
	var marked pager.Extents
	for _, area := range space.Vmas {
		done := area.GetStart()
		cut := func(end uint64) *vma.VmaEntry {
			part := proto.CloneOf(area)
			if part.Start, part.End = new(done), &end; end > done {
				areas, done = append(areas, part), end
			}
			return part
		}
		for _, run := range joined(extents.Within(area.GetStart(), area.GetEnd())) {
			run.Shared = isShared(area, run, pinned)
			if marked = append(marked, run); run.Shared {
				cut(run.Start)
				part := cut(run.End)
				part.Status, part.Flags = proto.Uint32(privateFile), new(part.GetFlags()&^unix.MAP_ANONYMOUS)
				part.Shmid, part.Pgoff, part.Fdflags = new(uint64(fileID)), new(run.Offset), proto.Uint32(unix.O_RDONLY)
				// A write would unmap all of a huge page, and leave the rest of it to the pager.
				part.Madv = new(part.GetMadv()&^(1<<unix.MADV_HUGEPAGE) | 1<<unix.MADV_NOHUGEPAGE)
			}
		}
		cut(area.GetEnd())
	}
	space.Vmas = areas
	return marked, s.encode(name, image)
}

// isShared says whether clones map a run of an area's pages. Compiled code is such a run too.
func isShared(area *vma.VmaEntry, run pager.Extent, pinned []uint64) bool {
	plain := isAnonymous(area) && area.GetProt()&^unix.PROT_EXEC == unix.PROT_READ|unix.PROT_WRITE && area.GetFlags()&unix.MAP_GROWSDOWN == 0
	return plain && run.End-run.Start >= minShared &&
		!slices.ContainsFunc(pinned, func(addr uint64) bool { return run.Start <= addr && addr < run.End })
}

// store appends pages to the snapshot's memory, and returns their extents with the offsets that they have there.
func (s *splitter) store(pages *os.File, extents pager.Extents) (stored pager.Extents, err error) {
	for len(extents) > 0 {
		count := 1
		for count < len(extents) && extents[count].Start == extents[count-1].End {
			count++
		}
		if start := extents[0].Start; extents[count-1].End-start >= leastAligned {
			err = s.storeZeros((start - s.size) % hugePage)
		}
		for _, e := range extents[:count] {
			from, length := e.Offset, e.End-e.Start
			e.Offset = s.size
			if stored = append(stored, e); from == noPages {
				s.allBytes += int64(length)
				err = errors.Join(err, s.storeZeros(length))
			} else {
				_, failure := io.Copy(s.memory, io.NewSectionReader(pages, int64(from), int64(length)))
				s.size, err = s.size+length, errors.Join(err, failure)
			}
			if err != nil {
				return nil, err
			}
		}
		extents = extents[count:]
	}
	return stored, nil
}

func (s *splitter) storeZeros(length uint64) error {
	s.size += length
	_, err := s.memory.Write(make([]byte, length))
	return err
}

func isAnonymous(area *vma.VmaEntry) bool { return area.GetStatus()&^heapArea == plainAnonymous }

// joined merges the extents that follow each other in both address and offset.
func joined(extents pager.Extents) (runs pager.Extents) {
	for _, e := range extents {
		if last := len(runs) - 1; last >= 0 && runs[last].End == e.Start && runs[last].Offset+runs[last].End-runs[last].Start == e.Offset {
			runs[last].End = e.End
		} else {
			runs = append(runs, e)
		}
	}
	return runs
}

// pinned returns the addresses that the kernel may use for the threads while
// they are being restored, which is before shared pages can be guarded.
func (s *splitter) pinned(threads []uint32) (addresses []uint64, err error) {
	for _, thread := range threads {
		image, err := s.decode(fmt.Sprintf("core-%d.img", thread), &core.CoreEntry{})
		if err != nil {
			return nil, err
		}
		c := image.Entries[0].Message.(*core.CoreEntry)
		addresses = append(addresses, c.GetThreadCore().GetRseqEntry().GetRseqAbiPointer(), c.GetThreadCore().GetFutexRla(),
			c.GetThreadInfo().GetClearTidAddr(), c.GetTiAarch64().GetClearTidAddr())
	}
	return addresses, nil
}

func (s *splitter) addMemoryFile() (id uint32, err error) {
	files, err := s.decode("files.img", &fdinfo.FileEntry{})
	if err != nil {
		return 0, err
	}
	for _, entry := range files.Entries {
		id = max(id, entry.Message.(*fdinfo.FileEntry).GetId()+1)
	}
	zero := proto.Uint32(0)
	files.Entries = append(files.Entries, &crit.CriuEntry{Message: &fdinfo.FileEntry{
		Type: fdinfo.FdTypes_REG.Enum(), Id: &id,
		Reg: &regfile.RegFileEntry{
			Id: &id, Name: new("/" + memoryPath), Flags: proto.Uint32(unix.O_RDONLY), Pos: proto.Uint64(0),
			Fown: &fown.FownEntry{Uid: zero, Euid: zero, Signum: zero, PidType: zero, Pid: zero},
		},
	}})
	return id, s.encode("files.img", files)
}

func (s *splitter) encode(name string, image *crit.CriuImage) error {
	return s.rewrite(path.Join(Images, name), func(f *os.File) error { return crit.New(nil, f, "", false, false).Encode(image) })
}

// sharedBytes is the memory that clones map, and copy only where they write.
func (c Checkpoint) sharedBytes() (total int64) {
	for _, extents := range c.Extents {
		for _, e := range extents {
			if e.Shared {
				total += int64(e.End - e.Start)
			}
		}
	}
	return total
}
