package pager

import (
	"fmt"
	"os"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// mostHandedOver bounds what an mremap is made to copy of memory that it only might take the place of.
const mostHandedOver = 512 << 10

// handOver gives a waiting thread's process its own copy of the pages in an area, and takes them off the ledger.
// The kernel then keeps them exactly, through forks too. Pages that cannot be written stay as they are.
func (s *space) handOver(thread uint32, area Extent) error {
	var shared Extents
	err := s.use(func(fd uffd.FD) error {
		if len(s.ledger.extents.Within(area.Start, area.End)) == 0 {
			return nil
		}
		if err := s.settle(fd); err != nil { // some may have gone already
			return err
		}
		err := s.fillAll(fd, s.ledger.extents.Within(area.Start, area.End))
		shared = s.ledger.extents.Within(area.Start, area.End)
		return err
	})
	if err != nil || len(shared) == 0 {
		return err
	}
	table, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", thread))
	if err != nil {
		return err
	}
	defer table.Close()
	var own Extents
	for _, e := range shared {
		if e.unsure {
			continue
		}
		copyOnWrite(thread, e.Start, e.End)
		own = append(own, e)
		for page := e.Start; page < e.End; page += pageSize {
			if !isOwnIn(table, page) {
				own = own.Without(page, page+pageSize)
			}
		}
	}
	return s.use(func(fd uffd.FD) error {
		if err := s.settle(fd); err != nil { // a child that was forked before the copy has its ledger by then
			return err
		}
		for _, e := range own {
			s.ledger.forget(e.Start, e.End)
		}
		return nil
	})
}
