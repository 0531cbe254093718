package wire

import (
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Ticket names one request to one worker. Each response and hang-up carries its request's, so none can be taken for another's.
type Ticket uint64

// Places is more than the requests that an instance can have at once.
const Places = 2048

// NewTicket takes a number from 1 that is never used again, and a place that no other open request has.
func NewTicket(number uint64, place int) Ticket { return Ticket(number*Places + uint64(place)) }

// Place is the one that NewTicket was given.
func (t Ticket) Place() int { return int(t % Places) }

// Claims is memory that a node and its worker share. The node offers each request there before it sends it, and
// the worker takes it before the guest sees it. Only one can take it, so a request that the node takes back has not started.
type Claims [Places]atomic.Uint64

// ClaimsBytes is the size of their file.
const ClaimsBytes = unsafe.Sizeof(Claims{})

// MapClaims maps their file.
func MapClaims(fd int) (*Claims, error) {
	memory, err := unix.MmapPtr(fd, 0, nil, ClaimsBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return (*Claims)(memory), nil
}

// Unmap is their last use.
func (c *Claims) Unmap() { _ = unix.MunmapPtr(unsafe.Pointer(c), ClaimsBytes) } // it fails only for a bad range

// Offer comes before the request is sent.
func (c *Claims) Offer(t Ticket) { c[t.Place()].Store(uint64(t)) }

// Take reports true to the first caller, in either process.
func (c *Claims) Take(t Ticket) bool { return c[t.Place()].CompareAndSwap(uint64(t), 0) }

// IsOffered reports whether nobody has taken it yet.
func (c *Claims) IsOffered(t Ticket) bool { return c[t.Place()].Load() == uint64(t) }
