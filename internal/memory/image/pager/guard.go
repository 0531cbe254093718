package pager

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/forktree/forktree/internal/memory/image/uffd"
	"github.com/forktree/forktree/internal/sys/poll"
)

var errTouched = errors.New("CRIU touches memory that would be shared; set share_memory: false in the manifest")

// Guard must come once the whole tree has been restored, and before it runs. Intercepted
// calls are the restorer's until then, and are let through.
//
// The chunks that are hot are filled at once, which costs far less than a fault for
// each. They should be in the source. hot may be nil. The rest follows in the background.
func (p *Pager) Guard(hot func(chunk int) bool) error {
	err := cmp.Or(p.registerShared(), p.eachSpace((*space).clearMarks))
	if err == nil && hot != nil {
		err = p.Fill(hot)
	}
	if err == nil && (!poll.Closed(p.source.Whole()) || p.Touched() != nil) {
		err = p.fillGathered()
	}
	p.mu.Lock() // orders the addition to running before Close's wait
	defer p.mu.Unlock()
	if err = cmp.Or(err, p.ctx.Err()); err != nil {
		return err
	}
	p.guarded.Store(true)
	p.running.Go(func() {
		select {
		case <-p.source.Whole():
			p.awaitTrace()
			if err := p.Finish(); err != nil {
				p.stopped(err)
			}
		case <-p.ctx.Done():
		}
	})
	return nil
}

// Fill gives the tree the pages of some chunks, which should be in the source.
func (p *Pager) Fill(wanted func(chunk int) bool) error {
	return p.eachSpace(func(s *space, fd uffd.FD) error {
		return s.do(fd, func() error {
			lacking := slices.DeleteFunc(slices.Clone(s.ledger.extents), func(e Extent) bool { return e.unsure || s.isPremapped(e) })
			return s.fillAll(fd, lacking.inChunks(wanted))
		})
	})
}

// registerShared has every first touch of a shared extent reported, and fails if there has been one.
//
// Guard would be too late for that. As soon as CRIU lets go of a thread, the kernel writes the
// frames of waiting signals to its stacks, even though it is about to stop. So CRIU's first
// PTRACE_DETACH waits for this. Every mapping is in place by then.
func (p *Pager) registerShared() error {
	p.releasing.Lock()
	defer p.releasing.Unlock()
	return p.eachSpace(func(s *space, fd uffd.FD) error {
		if s.sharedRegistered {
			return nil
		}
		shared := slices.DeleteFunc(slices.Clone(s.layout.Extents), func(e Extent) bool { return !e.Shared })
		s.premapped.Store(p.premaps && len(shared) > 0 && premap(s.layout, shared) == nil)
		for _, e := range shared {
			if err := fd.Register(e.Start, e.End-e.Start, uffd.Missing|uffd.Minor); err != nil {
				return fmt.Errorf("guarding shared memory, which needs Linux 5.14 or later: %w", err)
			}
		}
		if !p.premaps {
			if err := checkUntouched(s.layout.PageTable, shared); err != nil {
				return err
			}
		}
		p.everShared, s.sharedRegistered = append(p.everShared, shared...), true
		return nil
	})
}

// An entry of a page table has these bits in its last byte.
const entryBytes, pagePresent, pageSwapped, pageOfFile = 8, 0x80, 0x40, 0x20

// checkUntouched is for a process that has not run yet. A shared page that it has was reached
// without the pager, and is a wrong one if the image had yet to get it.
func checkUntouched(pageTable string, shared Extents) error {
	const stepPages = 8 << 10
	if len(shared) == 0 {
		return nil
	}
	table, err := os.Open(pageTable)
	if err != nil {
		return err
	}
	defer table.Close()
	buffer := make([]byte, stepPages*entryBytes)
	for _, e := range shared {
		for page, end := e.Start/pageSize, e.End/pageSize; page < end; page += stepPages {
			entries := buffer[:min(stepPages, end-page)*entryBytes]
			if _, err := table.ReadAt(entries, int64(page*entryBytes)); err != nil {
				return err
			}
			for entry := range slices.Chunk(entries, entryBytes) {
				if entry[entryBytes-1]&(pagePresent|pageSwapped) != 0 {
					return errTouched
				}
			}
		}
	}
	return nil
}
