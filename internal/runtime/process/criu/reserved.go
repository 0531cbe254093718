package criu

import (
	"fmt"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"golang.org/x/sys/unix"
)

// leastReservation is less than any node's memory. Smaller areas keep their flags, so that they still merge with their neighbours.
const leastReservation = 256 << 20

// spareReservations rewrites a process's checkpoint, so that addresses which it has only reserved cost a clone nothing.
// The kernel does not count a private area that cannot be written to, and a collector may reserve more than the machine
// has memory. But CRIU makes each area writable while it restores it, which the kernel refuses without MAP_NORESERVE.
func (s *splitter) spareReservations(pid int) error {
	name := fmt.Sprintf("mm-%d.img", pid)
	image, err := s.decode(name, &mm.MmEntry{})
	if err != nil {
		return err
	}
	for _, area := range image.Entries[0].Message.(*mm.MmEntry).Vmas {
		uncounted := area.GetFlags()&unix.MAP_PRIVATE != 0 && area.GetProt()&unix.PROT_WRITE == 0
		if uncounted && area.GetEnd()-area.GetStart() >= leastReservation {
			area.Flags = new(area.GetFlags() | unix.MAP_NORESERVE)
		}
	}
	return s.encode(name, image)
}
