package snapshot

import (
	"cmp"
	"context"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/durable"
)

// The steps of storing a copy, in order. Each is reported when it is done, so
// that a test can crash between any two.
const (
	StepCreated   = "store-created"
	StepWritten   = "store-written"
	StepSynced    = "store-synced"
	StepRenamed   = "store-renamed"
	StepDirSynced = "store-dir-synced"
)

const partialSuffix = ".partial"

// ErrDiskFull is wrapped by the error for a copy that the disk has no room for.
var ErrDiskFull = errors.New("the disk is full")

// A Store is a folder of stored copies, private to the node's user. A copy
// gets its name only once all of it is on the disk.
type Store struct {
	// Reserve, if set before the store is used, returns how many bytes of the disk new
	// copies must leave free. At most a quarter of a disk is kept so.
	Reserve func() int64

	dir    string
	keys   []Key
	atStep func(label string)
	claims sync.Mutex // held from measuring the free space until it is claimed
}

// OpenStore creates the folder if need be, and clears away what a crash left
// half written. atStep may be nil. New copies go under the first key, and any key
// opens an old one. With none, copies are stored in the clear.
func OpenStore(dir string, atStep func(label string), keys ...Key) (*Store, error) {
	if atStep == nil {
		atStep = func(string) {}
	}
	if err := makeDir(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if strings.HasSuffix(e.Name(), partialSuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, e.Name())))
		}
	}
	// A copy renamed just before a crash may not have reached the disk yet.
	if err := errors.Join(err, durable.SyncDirs(dir)); err != nil {
		return nil, err
	}
	return &Store{dir: dir, keys: keys, atStep: atStep}, nil
}

// makeDir makes the folder durably, and its parent if that is missing too.
func makeDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("making the folder for snapshots: %w", err)
	}
	parent := filepath.Dir(dir)
	_ = durable.SyncDirs(filepath.Dir(parent)) // if the node may not read it, the node did not make it
	return durable.SyncDirs(parent)
}

// Path returns the name of a snapshot's stored copy.
func (s *Store) Path(id ID) string { return filepath.Join(s.dir, id.String()+fileSuffix) }

// Open opens a snapshot's stored copy.
func (s *Store) Open(id ID) (*File, error) { return OpenFile(s.Path(id), s.keys...) }

// OpenDamaged is Open for a copy that may also have lost its end, or gained one.
// File.Intact says which chunks are left.
func (s *Store) OpenDamaged(id ID) (*File, error) { return openFile(s.Path(id), s.keys, true) }

// Verify checks all of a copy as the disk has it. The page cache would go on showing
// what was written, whatever has become of it since.
func (s *Store) Verify(ctx context.Context, id ID) error { return s.VerifyInSteps(ctx, id, func() {}) }

// VerifyInSteps is Verify that calls step, from several goroutines, whenever the disk has answered.
func (s *Store) VerifyInSteps(ctx context.Context, id ID, step func()) error {
	if err := evict(s.Path(id)); err != nil {
		return err
	}
	step()
	file, err := s.Open(id)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.verify(ctx, step)
}

// Unreadable reports whether err shows that a file's disk has failed or gone, or that the file is kept
// from this user. A shortage of memory or descriptors does not, since it passes.
func Unreadable(err error) bool {
	var ofFile *fs.PathError
	var errno unix.Errno
	lasting := []unix.Errno{unix.EIO, unix.ENXIO, unix.ENODEV, unix.ESTALE, unix.ENOTCONN, unix.EUCLEAN, unix.EBADMSG, unix.EACCES}
	return errors.As(err, &ofFile) && errors.As(ofFile, &errno) && slices.Contains(lasting, errno)
}

// evict drops a file from the page cache. It syncs it first, since dirty pages
// would stay, and a copy that an operator has put back may not be on the disk yet.
func evict(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Sync(); errors.Is(err, unix.EIO) {
		return fmt.Errorf("%w: %w", ErrBadFile, err)
	}
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // a file system without a cache may refuse
	return nil
}

// NeedsFormerKey reports whether a copy opens, but would not with the first key alone.
func (s *Store) NeedsFormerKey(id ID) (bool, error) {
	file, err := s.Open(id)
	if err != nil {
		return false, err
	}
	defer file.Close()
	return file.outdated && file.cipher != nil, nil
}

// Rekey writes a copy again if it is in the clear, or under a former key. The old
// file stays until the new one is whole and on the disk.
func (s *Store) Rekey(ctx context.Context, id ID) error {
	old, err := s.Open(id)
	if err != nil {
		return err
	}
	defer old.Close()
	if !old.outdated {
		return nil
	}
	w, err := s.Create(old.manifest)
	if err != nil {
		return err
	}
	defer w.Close()
	for _, i := range old.order {
		if err := cmp.Or(context.Cause(ctx), old.WithChunk(i, w.Add)); err != nil {
			return err
		}
	}
	return w.Commit()
}

// IsOutdated reports whether a copy opens, and Rekey would write it anew.
func (s *Store) IsOutdated(id ID) bool {
	file, err := s.Open(id)
	if err != nil {
		return false
	}
	defer file.Close()
	return file.outdated
}

// List returns the snapshots that have a file, without verifying them.
func (s *Store) List() ([]ID, error) {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // Create makes the folder again
	}
	var ids []ID
	for _, e := range entries {
		if id, ok := idOfFile(e.Name()); ok {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Remove deletes a snapshot's stored copy, if there is one.
func (s *Store) Remove(id ID) error {
	if err := os.Remove(s.Path(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// A Writer makes one stored copy. Call Put for every chunk, from any number of
// goroutines, then Commit. Always call Close.
type Writer struct {
	store    *Store
	manifest Manifest
	file     *os.File
	cipher   cipher.AEAD // nil for a copy in the clear
	reserve  int64       // bytes that the copy had to leave free
	uncached atomic.Bool // see Uncache

	mu       sync.Mutex // guards the fields below
	head     []byte     // up to the end of the table, which grows with each chunk
	end      int64      // where the next chunk goes
	allotted Bitmap
	have     Bitmap // those that are also written
	count    int
	failed   error // the first write to fail, which has left a gap
}

// Create starts a stored copy. It claims the space first, so that a full disk
// is found before anything is fetched.
func (s *Store) Create(m Manifest) (*Writer, error) {
	if err := m.Validate(); err != nil {
		return nil, err
	}
	marshalled := m.Marshal()
	w := &Writer{store: s, manifest: m, allotted: NewBitmap(m.Chunks()), have: NewBitmap(m.Chunks())}
	magic, wrapped := clearMagic, []byte(nil)
	if len(s.keys) > 0 {
		magic = fileMagic
		w.cipher, wrapped = s.keys[0].newCopyKey(m.ID())
	}
	w.head = slices.Concat(binary.BigEndian.AppendUint32([]byte(magic), uint32(len(marshalled))), marshalled, wrapped)
	w.end = int64(len(w.head) + m.Chunks()*tableEntrySize)

	if _, err := os.Stat(s.dir); errors.Is(err, fs.ErrNotExist) {
		if err := makeDir(s.dir); err != nil {
			return nil, w.explain(err)
		}
	}
	var err error
	if w.file, err = os.CreateTemp(s.dir, m.ID().Short()+"-*"+partialSuffix); err != nil {
		return nil, w.explain(err)
	}
	err = w.claim(w.end + m.WireBytes + int64(m.Chunks()*cipherOverhead))
	if isDiskFull(err) { // otherwise the file system just cannot claim space ahead
		w.Close()
		return nil, w.explain(err)
	}
	s.atStep(StepCreated)
	return w, nil
}

// claim takes space for the copy. One that replaces a file may use the reserve, since it gives as much back.
func (w *Writer) claim(bytes int64) error {
	s, fd := w.store, int(w.file.Fd())
	if _, err := os.Stat(s.Path(w.manifest.ID())); err != nil && s.Reserve != nil {
		s.claims.Lock()
		defer s.claims.Unlock()
		var disk unix.Statfs_t
		if unix.Fstatfs(fd, &disk) == nil {
			w.reserve = min(s.Reserve(), int64(disk.Blocks)*disk.Frsize/4)
		}
		if w.reserve > 0 && int64(disk.Bavail)*disk.Frsize < bytes+w.reserve {
			return unix.ENOSPC
		}
	}
	return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, 0, bytes)
}

// Add appends a verified chunk of this snapshot, unless the copy has it. It is
// compressed however it came, so that the copy fits the space that Create claimed.
func (w *Writer) Add(c Chunk) error {
	buf := chunkBuffers.Get().(*[maxStoredSize]byte)
	defer chunkBuffers.Put(buf)
	sealed := c.appendPacked(buf[:0])
	if offset := w.allot(c.Index, len(sealed)); offset > 0 {
		return w.writeAt(c.Index, sealed, offset)
	}
	return nil
}

// allot gives a sealed chunk the next place in the file. It returns 0 if the chunk has one.
func (w *Writer) allot(i, size int) (offset int64) {
	if w.cipher != nil {
		size += cipherOverhead
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.allotted.Has(i) {
		return 0
	}
	w.allotted.Set(i)
	w.head = binary.BigEndian.AppendUint32(w.head, uint32(i))
	w.head = binary.BigEndian.AppendUint32(w.head, uint32(size))
	w.end += int64(size)
	return w.end - int64(size)
}

// flushEvery is how many bytes are written before the disk is set to work on them, so that Commit has little left to sync.
const flushEvery = 8 << 20

// writeAt encrypts a sealed chunk in place, and puts it where allot has said.
func (w *Writer) writeAt(i int, sealed []byte, offset int64) error {
	if w.cipher != nil {
		sealed = w.cipher.Seal(sealed[:0], nil, sealed, nil)
	}
	w.mu.Lock() // the kernel takes one write to a file at a time, and would have the others spin
	_, err := w.file.WriteAt(sealed, offset)
	if err == nil {
		w.have.Set(i)
		w.count++
	} else if w.failed == nil {
		w.failed = w.explain(err)
	}
	err = w.failed
	w.mu.Unlock()
	if passed := (offset + int64(len(sealed))) / flushEvery * flushEvery; passed > offset {
		_ = unix.SyncFileRange(int(w.file.Fd()), passed-flushEvery, flushEvery, unix.SYNC_FILE_RANGE_WRITE) // Commit meets any error
		if w.uncached.Load() {
			uncache(w.file, passed-flushEvery)
		}
	}
	return err
}

// Uncache is for a copy that will not be read soon. From now on it leaves the page cache as it reaches the disk, so the
// same few pages serve again. A virtual machine may supply new ones at a seventh of its disk's speed.
func (w *Writer) Uncache() { w.uncached.Store(true) }

// uncache frees the cached pages of a file's first bytes, but for those that the disk has yet to take.
func uncache(file *os.File, bytes int64) {
	if bytes > 0 {
		_ = unix.Fadvise(int(file.Fd()), 0, bytes, unix.FADV_DONTNEED) // a file system without a cache may refuse
	}
}

// Put verifies a sealed chunk and adds it.
func (w *Writer) Put(sealed []byte) error {
	c, err := w.manifest.Open(sealed)
	if err != nil {
		return err
	}
	return w.Add(c)
}

// Bitmap returns the set of chunks written so far.
func (w *Writer) Bitmap() Bitmap {
	w.mu.Lock()
	defer w.mu.Unlock()
	return append(Bitmap(nil), w.have...)
}

// Whole reports whether every chunk is written.
func (w *Writer) Whole() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.count == w.manifest.Chunks()
}

// Commit makes the copy durable under its name, in place of any older one.
func (w *Writer) Commit() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.count != w.manifest.Chunks() {
		return cmp.Or(w.failed, fmt.Errorf("the copy has only %d of %d chunks", w.count, w.manifest.Chunks()))
	}
	s := w.store
	steps := []struct {
		label string
		do    func() error
	}{
		{StepWritten, func() error { _, err := w.file.WriteAt(w.head, 0); return err }},
		{StepSynced, w.file.Sync},
		{StepRenamed, func() error { return os.Rename(w.file.Name(), s.Path(w.manifest.ID())) }},
		{StepDirSynced, func() error { return durable.SyncDirs(s.dir) }},
	}
	for _, step := range steps {
		if err := step.do(); err != nil {
			return w.explain(err)
		}
		s.atStep(step.label)
	}
	return nil
}

// Close discards the copy, unless it was committed.
func (w *Writer) Close() {
	w.file.Close()
	os.Remove(w.file.Name())
}

func (w *Writer) explain(err error) error {
	if isDiskFull(err) {
		return fmt.Errorf("%w: free %d MB for %s, or give the node a larger disk",
			ErrDiskFull, (w.manifest.WireBytes+w.reserve)/1e6+1, w.store.dir)
	}
	return fmt.Errorf("storing snapshot %s: %w", w.manifest.ID().Short(), err)
}

func isDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
