// Package backup reads and writes the archives of `forktree backup`. An archive is
//
//	magic | id (32 bytes) | the key's check (16) | CRC-32 of those (4) | records
//
// and a record is a length (4 bytes) and then its kind and content, under AES-256-GCM. The key
// is made from the cluster's and the id, and the nonce counts the records. So none can be changed,
// moved or left out unnoticed, and an archive is whole only if its last record is of kind End.
package backup

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
)

const (
	family            = "forktree backup "
	magic             = family + "1\n"
	idSize, checkSize = 32, 16
	headSize          = len(magic) + idSize + checkSize + crc32.Size
	// maxRecordBytes is more than etcd takes for a function.
	maxRecordBytes = 2 << 20
	// bufferBytes is written or read at once.
	bufferBytes = 512 << 10
)

// A Key is a cluster's, and comes from its join token.
type Key [32]byte

// A Kind says what a record holds.
type Kind byte

// The kinds, in the order in which an archive has them. Their values are stored.
const (
	Snapshot  Kind = 1 // a manifest, which the snapshot's chunks follow
	Chunk     Kind = 2
	Abandoned Kind = 3 // the snapshot before could not be had whole
	Secret    Kind = 4
	Function  Kind = 5
	End       Kind = 6 // a Summary
)

// Reasons to refuse an archive.
var (
	ErrNotAnArchive = errors.New("this is not an archive that `forktree backup` made; if it was compressed since, unpack it first")
	ErrNewer        = errors.New("a later version of forktree made this archive, or its start is damaged")
	ErrOtherToken   = errors.New("the archive was made under another join token; name a file with that one as --token-file")
	ErrDamaged      = errors.New("the archive is damaged")
	ErrCutShort     = errors.New("the archive is not whole: its end is missing")
)

// A sequence encrypts or decrypts an archive's records, in turn.
type sequence struct {
	aead  cipher.AEAD
	count uint64
}

func newSequence(key Key, id []byte) (_ sequence, check []byte) {
	derived, err := hkdf.Key(sha256.New, key[:], id, magic, len(key)+checkSize)
	if err != nil {
		panic(err) // only for a longer key
	}
	block, _ := aes.NewCipher(derived[:len(key)]) // these fail only for other lengths and ciphers
	aead, _ := cipher.NewGCM(block)
	return sequence{aead: aead}, derived[len(key):]
}

func (s *sequence) nextNonce() []byte {
	s.count++
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), s.count)
}

// A Writer makes an archive. It is safe for concurrent use.
type Writer struct {
	mu      sync.Mutex // guards the rest
	out     *bufio.Writer
	records sequence
	buf     []byte
}

// NewWriter begins an archive.
func NewWriter(out io.Writer, key Key) *Writer {
	id := make([]byte, idSize)
	rand.Read(id)
	records, check := newSequence(key, id)
	w := &Writer{out: bufio.NewWriterSize(out, bufferBytes), records: records}
	head := slices.Concat([]byte(magic), id, check)
	_, _ = w.out.Write(binary.BigEndian.AppendUint32(head, crc32.ChecksumIEEE(head))) // it fits the buffer
	return w
}

// Write adds a record of the parts together. After End, all has been written out.
func (w *Writer) Write(kind Kind, parts ...[]byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.buf = append(w.buf[:0], byte(kind))
	for _, part := range parts {
		w.buf = append(w.buf, part...)
	}
	if w.buf = w.records.aead.Seal(w.buf[:0], w.records.nextNonce(), w.buf, nil); len(w.buf) > maxRecordBytes {
		return fmt.Errorf("a record of %d bytes does not fit an archive", len(w.buf))
	}
	_, _ = w.out.Write(binary.BigEndian.AppendUint32(nil, uint32(len(w.buf)))) // the next write has any error too
	if _, err := w.out.Write(w.buf); err != nil || kind != End {
		return err
	}
	return w.out.Flush()
}

// A Reader reads an archive.
type Reader struct {
	// ID tells the archive from all others.
	ID string

	in      *bufio.Reader
	records sequence
	buf     []byte
	offset  int64
}

// NewReader reads and checks an archive's head.
func NewReader(in io.Reader, key Key) (*Reader, error) {
	r := &Reader{in: bufio.NewReaderSize(in, bufferBytes)}
	err := r.fill(headSize)
	head := r.buf
	switch {
	case !bytes.HasPrefix(head, []byte(family)) && (err == nil || errors.Is(err, ErrCutShort)):
		return nil, ErrNotAnArchive
	case err != nil:
		return nil, err
	case !bytes.HasPrefix(head, []byte(magic)):
		return nil, ErrNewer
	case crc32.ChecksumIEEE(head[:headSize-crc32.Size]) != binary.BigEndian.Uint32(head[headSize-crc32.Size:]):
		return nil, r.damaged()
	}
	id, rest := head[len(magic):][:idSize], head[len(magic)+idSize:]
	var check []byte
	if r.records, check = newSequence(key, id); !bytes.HasPrefix(rest, check) {
		return nil, ErrOtherToken
	}
	r.ID = hex.EncodeToString(id)
	return r, nil
}

// Next returns a record, whose content lasts until the next call. The last is of kind End.
func (r *Reader) Next() (Kind, []byte, error) {
	if err := r.fill(4); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(r.buf)
	if size > maxRecordBytes {
		return 0, nil, r.damaged()
	}
	if err := r.fill(int(size)); err != nil {
		return 0, nil, err
	}
	record, err := r.records.aead.Open(r.buf[:0], r.records.nextNonce(), r.buf, nil)
	if err != nil || len(record) == 0 {
		return 0, nil, r.damaged()
	}
	return Kind(record[0]), record[1:], nil
}

func (r *Reader) fill(size int) error {
	r.buf = slices.Grow(r.buf[:0], size)[:size]
	n, err := io.ReadFull(r.in, r.buf)
	r.buf, r.offset = r.buf[:n], r.offset+int64(n)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w after %d bytes", ErrCutShort, r.offset)
	}
	return err
}

func (r *Reader) damaged() error { return fmt.Errorf("%w just before byte %d", ErrDamaged, r.offset) }
