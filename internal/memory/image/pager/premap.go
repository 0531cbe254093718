package pager

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// One of the kernel's own faults maps faultAround of a file, or since Linux 6.18 all of a huge page that is aligned.
const faultAround, hugePage = 64 << 10, 2 << 20

// premap has the kernel map a process's shared extents, by reading a byte here and there. It maps a huge
// page's parts together, where UFFDIO_CONTINUE takes them one by one. The source must be whole, and
// the extents not yet registered. After an error some may be left for the pager.
func premap(layout Layout, shared Extents) error {
	pid, pidErr := layout.OuterPID()
	table, err := os.Open(layout.PageTable)
	if err == nil {
		defer table.Close()
	}
	err = errors.Join(pidErr, err)
	for _, e := range shared {
		for at := e.Start; at < e.End && err == nil; {
			end := min(e.End, at-at%hugePage+hugePage)
			if err = touch(pid, at, at+1); err == nil && flagsOf(table, end-pageSize)&pagePresent == 0 {
				err = touch(pid, at, end)
			}
			at = end
		}
	}
	return err
}

// touch reads enough of a range in one huge page for all of it to be mapped.
func touch(pid int, start, end uint64) error {
	var scratch [hugePage / faultAround]byte
	places := make([]unix.RemoteIovec, 0, len(scratch))
	for at := start; at < end; at += faultAround - at%faultAround {
		places = append(places, unix.RemoteIovec{Base: uintptr(at), Len: 1})
	}
	_, err := unix.ProcessVMReadv(pid, []unix.Iovec{{Base: &scratch[0], Len: uint64(len(places))}}, places, 0)
	return err
}

func (s *space) isPremapped(e Extent) bool { return e.Shared && s.premapped.Load() }
