package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"github.com/checkpoint-restore/go-criu/v8/crit"
	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/inventory"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pagemap"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pstree"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// A checkpoint is rewritten for its clones, whose mappings and filters CRIU could not save again. This file keeps what it
// takes to restore the parent itself, with all its memory its own and no pager. journal/decisions/server-refresh.md says why.

// An Origin is what a process had in the parent, and lacks in a clone.
type Origin struct {
	Holdings []holding
	Wiped    []pager.Extent // see wipedOnFork
	Flags    []uint64       // the addresses of its words that held parentFlag
}

// parentFlag tells an agent that it runs in the parent, from parentFlagAt in a page that is wiped.
// All else in such a page stays wiped, so two restorations of one parent do not draw the same numbers.
const parentFlag, parentFlagAt = 0x666b7470, 4

// originalImages are those that a process's checkpoint has in both forms.
func originalImages(pid int) map[string]string {
	names := map[string]string{}
	for _, kind := range []string{"mm", "pagemap"} {
		name := fmt.Sprintf("%s-%d.img", kind, pid)
		names[path.Join(Images, name)] = path.Join(Images, "original-"+name)
	}
	return names
}

// keepOrigin must come before anything of a process's is rewritten.
func (s *splitter) keepOrigin(cell *jail.Cell, pid int, smaps string) (o Origin, err error) {
	for name, original := range originalImages(pid) {
		content, err := s.root.ReadFile(name)
		if err := errors.Join(err, s.root.WriteFile(original, content, 0o600)); err != nil {
			return o, err
		}
	}
	memory, err := os.Open(cell.Path(fmt.Sprintf("/proc/%d/mem", pid)))
	if err != nil {
		return o, err
	}
	defer memory.Close()
	o.Wiped = wipedOnFork(smaps)
	for _, area := range o.Wiped {
		// The kernel joins neighbouring areas, and an agent's are of one page.
		for page := area.Start; page < min(area.End, area.Start+mostFlagged); page += uint64(os.Getpagesize()) {
			var word [4]byte
			if _, err := memory.ReadAt(word[:], int64(page+parentFlagAt)); err == nil && binary.NativeEndian.Uint32(word[:]) == parentFlag {
				o.Flags = append(o.Flags, page+parentFlagAt)
			}
		}
	}
	o.Holdings, err = readHoldings(cell, pid, nil)
	return o, err
}

// mostFlagged is how much of a wiped area is searched: a page for each thread that a server may have.
const mostFlagged = 8 << 20

// ErrNoOrigin is for a checkpoint of an earlier release.
var ErrNoOrigin = errors.New("its checkpoint can only be cloned")

// AsOriginal undoes the rewriting of a jail's checkpoint, with the snapshot's memory. The result is for a Restoration without a pager.
func (c Checkpoint) AsOriginal(jail *os.Root, memory io.ReaderAt) (Checkpoint, error) {
	if c.Origins == nil {
		return c, ErrNoOrigin
	}
	s := splitter{root: jail}
	c.Holdings = map[int][]holding{}
	for pid, origin := range c.Origins {
		c.Holdings[pid] = origin.Holdings
		if err := s.rejoin(pid, memory, c.Extents[pid], origin.Flags); err != nil {
			return c, fmt.Errorf("putting process %d together again: %w", pid, err)
		}
	}
	return c, nil
}

// rejoin is the reverse of split.
func (s *splitter) rejoin(pid int, memory io.ReaderAt, lazy pager.Extents, flags []uint64) error {
	name, eager, err := s.savedPages(pid)
	if err != nil {
		return err
	}
	pages, err := s.root.Open(name)
	if err != nil {
		return err
	}
	defer pages.Close()
	for current, original := range originalImages(pid) {
		err = errors.Join(err, s.root.Rename(original, current))
	}
	_, all, failure := s.savedPages(pid)
	if err := errors.Join(err, failure, s.root.Remove(name), s.spareReservations(pid)); err != nil {
		return err
	}
	return s.rewrite(name, func(f *os.File) (err error) {
		buffer := make([]byte, 1<<20)
		fill := func(run pager.Extent, parts pager.Extents, from io.ReaderAt) {
			for _, e := range parts.Within(run.Start, run.End) {
				to := io.NewOffsetWriter(f, int64(run.Offset+e.Start-run.Start))
				_, failure := io.CopyBuffer(to, io.NewSectionReader(from, int64(e.Offset), int64(e.End-e.Start)), buffer)
				err = errors.Join(err, failure)
			}
		}
		var size uint64
		for _, run := range all {
			fill(run, eager, pages)
			fill(run, lazy, memory)
			size = run.Offset + run.End - run.Start
		}
		for _, address := range flags {
			for _, e := range all.Within(address, address+1) {
				err = errors.Join(err, binary.Write(io.NewOffsetWriter(f, int64(e.Offset)), binary.NativeEndian, uint32(parentFlag)))
			}
		}
		return errors.Join(err, f.Truncate(int64(size)))
	})
}

// markWiped asks again that a restored process's areas be wiped on a fork, which CRIU 3.17 forgets. Its forks,
// and the clones of its next checkpoint, would else all have the same random state.
func markWiped(cell *jail.Cell, origins map[int]Origin) error {
	for inner, origin := range origins {
		if len(origin.Wiped) == 0 {
			continue
		}
		pid, err := cell.OuterPID(inner)
		if err != nil {
			return err
		}
		err = trace(pid, func(t *tracee) error {
			instruction, _, err := t.places()
			for _, area := range origin.Wiped {
				if err == nil {
					err = t.call(instruction, unix.SYS_MADVISE, area.Start, area.End-area.Start, unix.MADV_WIPEONFORK)
				}
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("marking the pages that process %d keeps from its forks: %w", inner, err)
		}
	}
	return nil
}

// savedPages returns the name of a process's file of pages, and what lies where in it.
func (s *splitter) savedPages(pid int) (name string, runs pager.Extents, err error) {
	index, err := s.decode(fmt.Sprintf("pagemap-%d.img", pid), &pagemap.PagemapHead{})
	if err != nil {
		return "", nil, err
	}
	var offset uint64
	for _, entry := range index.Entries[1:] {
		e := extentOf(entry.Message.(*pagemap.PagemapEntry), offset)
		runs, offset = append(runs, e), offset+e.End-e.Start
	}
	return pagesOf(index), runs, nil
}

// shareClocks is for the checkpoint of a restored parent, which has a time namespace of its own.
// It makes that read like a first parent's, which had CRIU's.
func (s *splitter) shareClocks(processes []*crit.CriuEntry) error {
	list, err := s.decode("inventory.img", &inventory.InventoryEntry{})
	if err != nil {
		return err
	}
	crius := list.Entries[0].Message.(*inventory.InventoryEntry).GetRootIds().TimeNsId
	for i, process := range processes {
		name := fmt.Sprintf("ids-%d.img", process.Message.(*pstree.PstreeEntry).GetPid())
		image, err := s.decode(name, &core.TaskKobjIdsEntry{})
		if errors.Is(err, os.ErrNotExist) {
			continue // a zombie
		} else if err != nil {
			return err
		}
		ids := image.Entries[0].Message.(*core.TaskKobjIdsEntry)
		if ids.TimeNsId == nil || crius == nil || *ids.TimeNsId == *crius {
			continue
		}
		if i == 0 {
			err = s.root.Rename(fmt.Sprintf("%s/timens-%d.img", Images, ids.GetTimeNsId()), path.Join(Images, clocksImage))
		}
		ids.TimeNsId = crius
		if err := errors.Join(err, s.encode(name, image)); err != nil {
			return err
		}
	}
	return nil
}
