package snapshot

import (
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A Spool keeps the payloads that sealing has compressed, which is most of its work, so that storing
// need not compress them again. They lie outside the Go heap. It is only a cache, and may fail to keep any.
type Spool struct {
	file  *os.File // nil if none could be made
	end   atomic.Int64
	mu    sync.Mutex // keeps Touch apart from the making of spans
	spans []span     // by chunk; the size is set even if the payload is not kept

	donor       atomic.Pointer[Donor]
	plainMemory bool // see SealAfter
}

const notKept = -1 // as an offset

// NewSpool returns one for a single snapshot.
func NewSpool() *Spool {
	fd, _ := unix.MemfdCreate("forktree-payloads", unix.MFD_CLOEXEC)
	return &Spool{file: os.NewFile(uintptr(fd), "payloads")}
}

// DrawOn has sealing, which may have begun, take what payloads it can from a donor.
func (spool *Spool) DrawOn(donor *Donor) { spool.donor.Store(donor) }

// Touch makes the pages for so many bytes of payloads. It stops once sealing begins, or the spool is closed.
func (spool *Spool) Touch(bytes int64) {
	zeros := make([]byte, ChunkSize)
	for at := int64(0); at < bytes && spool.touch(zeros, at); at += ChunkSize {
	}
}

func (spool *Spool) touch(zeros []byte, at int64) (goOn bool) {
	spool.mu.Lock()
	defer spool.mu.Unlock()
	if spool.spans != nil {
		return false
	}
	_, err := spool.file.WriteAt(zeros, at)
	return err == nil
}

func (spool *Spool) begin(chunks int) {
	spool.mu.Lock()
	defer spool.mu.Unlock()
	spool.spans = make([]span, chunks)
}

// Close frees the payloads.
func (spool *Spool) Close() { spool.file.Close() }

// note takes the payload of chunk i. A raw one is the chunk itself, and needs no keeping.
func (spool *Spool) note(i int, c codec, payload []byte) {
	spool.spans[i] = span{notKept, len(payload)}
	if c == codecRaw {
		return
	}
	offset := spool.end.Add(int64(len(payload))) - int64(len(payload))
	if _, err := spool.file.WriteAt(payload, offset); err == nil {
		spool.spans[i].offset = offset
	}
}

// read returns the payload of chunk i in buffer, if it is kept.
func (spool *Spool) read(i int, buffer *[ChunkSize]byte) (payload []byte, kept bool) {
	n, err := spool.file.ReadAt(buffer[:spool.spans[i].size], spool.spans[i].offset)
	return buffer[:n], err == nil
}
