package pager

import (
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// faultAround is the least that one of the kernel's own faults maps of a file, by default.
	faultAround = 64 << 10
	maxIovecs   = 1024
)

// premap has the kernel map a process's shared extents, by reading a byte here and there. It maps a huge
// page's parts in one step, where UFFDIO_CONTINUE takes them one by one. The source must be whole, and
// the extents not yet registered. After an error some may be left for the pager.
func premap(layout Layout, shared Extents) error {
	pid, err := layout.OuterPID()
	if err != nil {
		return err
	}
	var places []unix.RemoteIovec
	for _, e := range shared {
		for at := e.Start; at < e.End; at += faultAround - at%faultAround {
			places = append(places, unix.RemoteIovec{Base: uintptr(at), Len: 1})
		}
	}
	var scratch [maxIovecs]byte
	for some := range slices.Chunk(places, maxIovecs) {
		if n, err := unix.ProcessVMReadv(pid, []unix.Iovec{{Base: &scratch[0], Len: maxIovecs}}, some, 0); err != nil {
			return err
		} else if n < len(some) {
			return unix.EFAULT
		}
	}
	return nil
}

func (s *space) isPremapped(e Extent) bool { return e.Shared && s.premapped.Load() }
