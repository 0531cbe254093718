package jail

import (
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// listPeriod is the least time between two listings of a cell's descriptors.
const listPeriod = time.Second

// A socketIndex says which descriptor each of a cell's sockets has. The kernel tells that only by a listing of them all.
type socketIndex struct {
	mu      sync.Mutex
	byInode map[uint32]holder
	listed  time.Time
}

// A holder is a descriptor, with the machine's number for its process.
type holder struct{ pid, number int }

// WithSocket gives use a duplicate of the server's socket between two IPv4 addresses, and reports whether it found that.
// It may miss one that has had its descriptor for less than a second.
func (c *Cell) WithSocket(own, peer netip.AddrPort, use func(fd int)) bool {
	facts, err := c.sockets.facts(c, own, peer)
	return err == nil && facts.Inode != 0 && c.index.lend(time.Now(), facts.Inode, c.listSockets, use)
}

func (x *socketIndex) lend(now time.Time, inode uint32, list func() map[uint32]holder, use func(fd int)) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.byInode[inode].lend(inode, use) {
		return true
	}
	if now.Sub(x.listed) < listPeriod {
		return false
	}
	x.byInode, x.listed = list(), now
	return x.byInode[inode].lend(inode, use)
}

func (h holder) lend(inode uint32, use func(fd int)) bool {
	process, err := unix.PidfdOpen(h.pid, 0)
	if err != nil {
		return false
	}
	defer unix.Close(process)
	fd, err := unix.PidfdGetfd(process, h.number, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var file unix.Stat_t
	if unix.Fstat(fd, &file) != nil || file.Ino != uint64(inode) || file.Mode&unix.S_IFMT != unix.S_IFSOCK {
		return false // the number is another's by now
	}
	use(fd)
	return true
}

func (c *Cell) listSockets() map[uint32]holder {
	sockets := map[uint32]holder{}
	for pid := range c.outerPIDs {
		for number, name := range descriptorsOf(pid) {
			if text, isSocket := strings.CutPrefix(name, "socket:["); isSocket {
				inode, _ := strconv.ParseUint(strings.TrimSuffix(text, "]"), 10, 32)
				sockets[uint32(inode)] = holder{pid, number}
			}
		}
	}
	return sockets
}
