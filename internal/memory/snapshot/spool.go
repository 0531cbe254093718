package snapshot

import (
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A spool keeps the payloads that sealing has compressed, which is most of its work, so that storing
// need not compress them again. They lie outside the Go heap. It is only a cache, and may fail to keep any.
type spool struct {
	file  *os.File // nil if none could be made
	end   atomic.Int64
	spans []span // by chunk; the size is set even if the payload is not kept
}

const notKept = -1 // as an offset

func newSpool(chunks int) *spool {
	fd, _ := unix.MemfdCreate("forktree-payloads", unix.MFD_CLOEXEC)
	return &spool{file: os.NewFile(uintptr(fd), "payloads"), spans: make([]span, chunks)}
}

// note takes the payload of chunk i. A raw one is the chunk itself, and needs no keeping.
func (s *spool) note(i int, c codec, payload []byte) {
	s.spans[i] = span{notKept, len(payload)}
	if c == codecRaw {
		return
	}
	offset := s.end.Add(int64(len(payload))) - int64(len(payload))
	if _, err := s.file.WriteAt(payload, offset); err == nil {
		s.spans[i].offset = offset
	}
}

// read returns the payload of chunk i in buffer, if it is kept.
func (s *spool) read(i int, buffer *[ChunkSize]byte) (payload []byte, kept bool) {
	n, err := s.file.ReadAt(buffer[:s.spans[i].size], s.spans[i].offset)
	return buffer[:n], err == nil
}
