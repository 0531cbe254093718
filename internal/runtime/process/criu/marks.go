package criu

import (
	"fmt"
	"os"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/memory/image/pager"
)

// lowestMarks leaves the addresses below it to CRIU's restorer.
const lowestMarks = 2 << 20

// addMarks gives a process's clones the mapping in which the pager keeps its marks, a page
// below all their others. It returns the address, or 0 if there is no room.
func (s *splitter) addMarks(pid int) (uint64, error) {
	name := fmt.Sprintf("mm-%d.img", pid)
	image, err := s.decode(name, &mm.MmEntry{})
	if err != nil {
		return 0, err
	}
	space := image.Entries[0].Message.(*mm.MmEntry)
	end := space.Vmas[0].GetStart() - uint64(os.Getpagesize())
	if space.Vmas[0].GetStart() < lowestMarks+2*pager.MarkBytes {
		return 0, nil
	}
	start := end - pager.MarkBytes
	space.Vmas = slices.Insert(space.Vmas, 0, &vma.VmaEntry{
		Start: &start, End: &end, Pgoff: proto.Uint64(0), Shmid: proto.Uint64(0), Fd: proto.Int64(-1),
		Prot: proto.Uint32(unix.PROT_NONE), Flags: proto.Uint32(unix.MAP_PRIVATE | unix.MAP_ANONYMOUS), Status: proto.Uint32(plainAnonymous),
	})
	return start, s.encode(name, image)
}
