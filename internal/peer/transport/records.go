package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
)

// What the accepting end of a Pages connection sends after the handshake goes in records of our own:
//
//	the length of the plain bytes (4 bytes) | those bytes, encrypted | tag
//
// The cipher is TLS's, AES-128-GCM, under a key that is exported from the handshake, and a
// record's nonce is its number. So one that is changed, dropped, repeated or taken from another
// connection does not open. Unlike TLS's, a record holds a whole chunk, is encrypted straight
// from the image, and is decrypted straight into the reader's buffer.
const (
	exporterLabel = "EXPORTER-forktree pages from the accepting end"

	keyBytes, nonceBytes, tagBytes = 16, 12, 16

	recordHeadBytes = 4
	maxPlainBytes   = 64 << 10
	// lookAheadBytes are read beyond a record, so that the short ones between two chunks cost no system call.
	lookAheadBytes = 2 << 10
)

var errBadRecord = errors.New("a record from the peer is damaged")

// A sequence is the cipher of one connection's records, and the next one's number.
type sequence struct {
	aead  cipher.AEAD
	next  uint64
	nonce [nonceBytes]byte
}

func newSequence(state tls.ConnectionState) (sequence, error) {
	key, err := state.ExportKeyingMaterial(exporterLabel, nil, keyBytes)
	if err != nil {
		return sequence{}, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return sequence{}, err
	}
	aead, err := cipher.NewGCM(block)
	return sequence{aead: aead}, err
}

func (s *sequence) takeNonce() []byte {
	binary.BigEndian.PutUint64(s.nonce[nonceBytes-8:], s.next)
	s.next++
	return s.nonce[:]
}

// A Batch gathers bytes for one write to a connection. It is for one goroutine, and while it
// holds any, nothing else may write to that connection. It grows until it is flushed.
type Batch struct {
	to      io.Writer
	records *sequence // nil if the connection encrypts for itself
	held    *[]byte   // nil while it is empty
}

var batchBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, batchBytes+2*maxPlainBytes)) }}

// NewBatch takes any connection. On one that sends records, Add encrypts, which saves every copy.
func NewBatch(conn net.Conn) *Batch {
	if c, ok := conn.(*Conn); ok && c.out != nil {
		return &Batch{to: c.wire.Conn, records: c.out}
	}
	return &Batch{to: conn}
}

// Add never blocks, and does not keep p.
func (b *Batch) Add(p []byte) {
	if b.held == nil {
		b.held = batchBuffers.Get().(*[]byte)
	}
	if b.records == nil {
		*b.held = append(*b.held, p...)
		return
	}
	for len(p) > 0 {
		size := min(len(p), maxPlainBytes)
		*b.held = b.records.aead.Seal(binary.BigEndian.AppendUint32(*b.held, uint32(size)), b.records.takeNonce(), p[:size], nil)
		p = p[size:]
	}
}

// Len is the number of bytes that Flush would write.
func (b *Batch) Len() int {
	if b.held == nil {
		return 0
	}
	return len(*b.held)
}

// Flush empties the batch. After an error the peer can read nothing more.
func (b *Batch) Flush() (err error) {
	if b.held == nil {
		return nil
	}
	held := b.held
	b.held = nil
	if to, ok := b.to.(recycler); ok && len(*held) >= batchBytes/2 {
		return to.WriteAndRecycle(held, &batchBuffers)
	}
	if len(*held) > 0 {
		_, err = b.to.Write(*held)
	}
	*held = (*held)[:0]
	batchBuffers.Put(held)
	return err
}

// A recycler is a modelled link, which holds bytes until they are due and would otherwise copy them.
type recycler interface {
	WriteAndRecycle(*[]byte, *sync.Pool) error
}

type recordReader struct {
	mu      sync.Mutex
	from    io.Reader
	records sequence
	unread  []byte // the part of buffer that has come and has not been opened
	plain   []byte // the part that has been opened and not taken
	damaged bool
	buffer  [recordHeadBytes + maxPlainBytes + tagBytes + lookAheadBytes]byte
}

func (r *recordReader) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.plain) == 0 && len(p) > 0 {
		sealed, err := r.next()
		if err != nil {
			return 0, err
		}
		if len(sealed)-tagBytes <= len(p) {
			opened, err := r.open(p, sealed)
			return len(opened), err
		}
		if r.plain, err = r.open(sealed, sealed); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.plain)
	r.plain = r.plain[n:]
	return n, nil
}

func (r *recordReader) open(into, sealed []byte) ([]byte, error) {
	plain, err := r.records.aead.Open(into[:0], r.records.takeNonce(), sealed, nil)
	if err != nil {
		r.damaged = true
		return nil, errBadRecord
	}
	return plain, nil
}

// next takes a record, and returns it without its head.
func (r *recordReader) next() (sealed []byte, err error) {
	if r.damaged {
		return nil, errBadRecord
	}
	if err := r.fill(recordHeadBytes); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(r.unread)
	if size == 0 || size > maxPlainBytes {
		return nil, errBadRecord
	}
	end := recordHeadBytes + int(size) + tagBytes
	if err := r.fill(end); err != nil {
		return nil, err
	}
	sealed, r.unread = r.unread[recordHeadBytes:end], r.unread[end:]
	return sealed, nil
}

// fill reads until so many bytes are unread.
func (r *recordReader) fill(size int) error {
	if len(r.unread) >= size {
		return nil
	}
	have := copy(r.buffer[:], r.unread)
	n, err := io.ReadAtLeast(r.from, r.buffer[have:size+lookAheadBytes], size-have)
	r.unread = r.buffer[:have+n]
	if errors.Is(err, io.EOF) && have > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}
