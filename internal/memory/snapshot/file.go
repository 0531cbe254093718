package snapshot

import (
	"context"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// A stored copy is one file:
//
//	magic (8 bytes) | manifest's length (4) | manifest | the copy's key, wrapped |
//	for each chunk, in sending order: index (4), stored length (4) |
//	the sealed chunks, each encrypted, in the same order
//
// The table is only a guide to the chunks, which verify by themselves. A file that
// begins with clearMagic, as those of 0.1 do, has no key and no encryption.
const (
	fileMagic      = "FTSNAP2\n"
	clearMagic     = "FTSNAP1\n"
	maxStoredSize  = MaxSealedSize + cipherOverhead
	fileSuffix     = ".snap"
	fileHeadSize   = len(fileMagic) + 4
	tableEntrySize = 8
)

// ErrBadFile is wrapped by errors about a stored copy that cannot be trusted.
var ErrBadFile = errors.New("bad stored copy")

var errWrongSize = errors.New("its size is wrong")

// A File is an open stored copy. It is safe for concurrent use.
type File struct {
	r        io.ReaderAt
	file     *os.File
	manifest Manifest
	order    []int
	spans    []span      // by chunk index
	cipher   cipher.AEAD // nil if it is in the clear
	trusted  bool        // see TrustCipher
	uncached bool        // see Uncache
	outdated bool        // it is not under the first of the keys that it was opened with
}

type span struct {
	offset int64
	size   int
}

var chunkBuffers = sync.Pool{New: func() any { return new([maxStoredSize]byte) }}

// OpenFile opens a stored copy and checks its manifest and table, but not yet
// its chunks. A file that is named for a snapshot must hold that snapshot.
func OpenFile(path string, keys ...Key) (*File, error) { return openFile(path, keys, false) }

func openFile(path string, keys []Key, anySize bool) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, err
	}
	f, err := parseFile(file, info.Size(), keys)
	if anySize && errors.Is(err, errWrongSize) {
		err = nil
	}
	if id, named := idOfFile(path); err == nil && named && id != f.manifest.ID() {
		err = errors.New("its manifest does not match its name")
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%w %s: %w", ErrBadFile, path, err)
	}
	f.file = file
	return f, nil
}

func idOfFile(path string) (ID, bool) {
	name, ok := strings.CutSuffix(filepath.Base(path), fileSuffix)
	id, err := ParseID(name)
	return id, ok && err == nil
}

func parseFile(r io.ReaderAt, size int64, keys []Key) (*File, error) {
	var offset int64
	next := func(n int) ([]byte, error) {
		if int64(n) > size-offset {
			return nil, errors.New("it is truncated")
		}
		b := make([]byte, n)
		_, err := io.ReadFull(io.NewSectionReader(r, offset, int64(n)), b)
		offset += int64(n)
		return b, err
	}
	head, err := next(fileHeadSize)
	if err != nil {
		return nil, err
	}
	manifestSize := binary.BigEndian.Uint32(head[len(fileMagic):])
	magic := string(head[:len(fileMagic)])
	if magic != fileMagic && magic != clearMagic || manifestSize > maxManifestSize {
		return nil, errors.New("it is not a snapshot file")
	}
	marshalled, err := next(int(manifestSize))
	if err != nil {
		return nil, err
	}
	f := &File{r: r}
	if f.manifest, err = ParseManifest(marshalled); err != nil {
		return nil, err
	}
	f.outdated = len(keys) > 0
	if magic == fileMagic {
		wrapped, err := next(wrappedKeySize)
		if err != nil {
			return nil, err
		}
		var index int
		if f.cipher, index, err = unwrap(keys, f.manifest.ID(), wrapped); err != nil {
			return nil, err
		}
		f.outdated = index > 0
	}
	table, err := next(f.manifest.Chunks() * tableEntrySize)
	if err != nil {
		return nil, err
	}
	return f, f.parseTable(table, offset, size)
}

func (f *File) parseTable(table []byte, offset, fileSize int64) error {
	f.spans = make([]span, f.manifest.Chunks())
	for ; len(table) > 0; table = table[tableEntrySize:] {
		i, size := binary.BigEndian.Uint32(table), binary.BigEndian.Uint32(table[4:])
		if i >= uint32(len(f.spans)) || f.spans[i].size != 0 || size == 0 || size > maxStoredSize {
			return errors.New("its table of chunks is corrupt")
		}
		f.order = append(f.order, int(i))
		f.spans[i] = span{offset, int(size)}
		offset += int64(size)
	}
	if offset != fileSize {
		return fmt.Errorf("%w: it has %d bytes, not %d", errWrongSize, fileSize, offset)
	}
	return nil
}

// Manifest returns the manifest of the snapshot in the file.
func (f *File) Manifest() Manifest { return f.manifest }

// Order returns the chunks' indexes in sending order. Callers must not change it.
func (f *File) Order() []int { return f.order }

// Uncache is Writer.Uncache for a file that is about to be read once, in sending order.
func (f *File) Uncache() { f.uncached = true }

// WithChunk reads and verifies chunk i, and lends it to use.
func (f *File) WithChunk(i int, use func(Chunk) error) error {
	buf := chunkBuffers.Get().(*[maxStoredSize]byte)
	defer chunkBuffers.Put(buf)
	sealed := buf[:f.spans[i].size]
	if n, err := f.r.ReadAt(sealed, f.spans[i].offset); n < len(sealed) {
		return fmt.Errorf("%w: reading chunk %d: %v", ErrBadFile, i, err)
	}
	if at := f.spans[i].offset; f.uncached && at%flushEvery < int64(len(sealed)) {
		uncache(f.file, at-flushEvery)
	}
	if f.cipher != nil {
		var err error
		if sealed, err = f.cipher.Open(sealed[:0], nil, sealed, nil); err != nil {
			return fmt.Errorf("%w: %w: number %d cannot be decrypted", ErrBadFile, ErrBadChunk, i)
		}
	}
	open := f.manifest.Open
	if f.trusted {
		open = f.manifest.parse
	}
	c, err := open(sealed)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadFile, err)
	}
	if c.Index != i {
		return fmt.Errorf("%w: chunk %d is where %d should be", ErrBadFile, c.Index, i)
	}
	return use(c)
}

// Verify reads and checks every chunk.
func (f *File) Verify(ctx context.Context) error { return f.verify(ctx, func() {}) }

func (f *File) verify(ctx context.Context, step func()) error {
	return inParallel(ctx, len(f.order), func(k int) error {
		defer step()
		return f.WithChunk(f.order[k], func(Chunk) error { return nil })
	})
}

// Intact reads every chunk, and returns the set of those that verify.
func (f *File) Intact(ctx context.Context) Bitmap {
	intact := NewBitmap(len(f.order))
	for _, i := range f.order {
		if ctx.Err() == nil && f.WithChunk(i, func(Chunk) error { return nil }) == nil {
			intact.Set(i)
		}
	}
	return intact
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// VerifyFile checks that path holds every chunk of one snapshot, intact.
func VerifyFile(path string, keys ...Key) (Manifest, error) {
	f, err := OpenFile(path, keys...)
	if err != nil {
		return Manifest{}, err
	}
	defer f.Close()
	if err := f.Verify(context.Background()); err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", path, err)
	}
	return f.manifest, nil
}
