// Package image keeps a node's one copy of a snapshot in memory, which all its
// clones map privately while it is still arriving. It serves the page faults of
// WebAssembly clones itself; package pager serves those of ordinary processes.
//
// The rule that everything here serves: a clone can reach only verified bytes.
// One that touches any other page waits, and if the page never comes it goes on
// waiting until it is killed.
//
// In a sparse image, pages that have not arrived are holes in the file. A dense
// image is made of a Blank, whose pages all exist beforehand, and is far cheaper
// to fill. There a lazy clone has no page until the node maps it.
//
// An image that nobody uses can be recycled into a blank, and so be overwritten
// by another. What it leaves behind is foreign to its successor. Peers are lent
// only chunks that have arrived, but a clone gets the whole file, so whatever is
// still foreign is cleared before that is handed out.
package image

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

var (
	// ErrPoisoned means that a page appeared which the node never wrote.
	ErrPoisoned = errors.New("the image is poisoned: a process touched a missing page without a userfaultfd")

	// ErrClosed means that the node has dropped the image.
	ErrClosed = errors.New("the image was dropped")
)

// An Image is a snapshot in memory. It is safe for concurrent use.
type Image struct {
	manifest     snapshot.Manifest
	id           snapshot.ID
	dense        bool
	code, memory *region
	seals        []byte // every chunk's, by index
	payloads     payloads
	throttle     throttle
	workingSet   workingSet
	exposed      atomic.Bool // the memory's file has been handed out, so nothing in it is foreign
	wantsHuge    atomic.Bool // see MakeHugePages
	served       atomic.Bool // to an ordinary server, so it is never recycled

	codeReady, whole, lost chan struct{}

	mu          sync.Mutex // guards the fields below, and the logs' cursors
	err         error
	holds       int       // users of the mappings; the image itself is one until Close
	released    sync.Cond // signalled when holds falls
	closed      bool
	claimed     snapshot.Bitmap // being filled, or present
	present     snapshot.Bitmap
	wanted      snapshot.Bitmap
	codeMissing int
	arrivals    chunkLog
	wants       chunkLog
	sleepers    map[int][]*watch // the clones that wait for each chunk
}

// serverRuntime is manifest.RuntimeProcess. Workers import this package, and must not get net/http through that one.
const serverRuntime = "process"

// Footprint returns the memory that a snapshot's image needs once it is whole.
// Until DropPayloads it also takes the manifest's PackedBytes.
func Footprint(m snapshot.Manifest) int64 {
	bytes := m.CodeBytes + m.MemoryBytes + int64(m.Chunks()*m.SealSize())
	if m.Runtime == serverRuntime {
		bytes += m.CodeBytes // a server's files are also kept unpacked, for as long as the image is
	}
	return bytes
}

// New returns an empty, sparse image. Memory is taken only as chunks arrive.
func New(m snapshot.Manifest) (*Image, error) { return newImage(m, nil) }

// NewDense returns an empty image made of a blank, which it uses up.
func NewDense(m snapshot.Manifest, b *Blank) (*Image, error) {
	defer b.Close()
	if int64(len(b.region.mem)) < m.MemoryBytes {
		return nil, errors.New("the blank is too small for the image")
	}
	return newImage(m, b)
}

func newImage(m snapshot.Manifest, blank *Blank) (*Image, error) {
	if err := m.Validate(); err != nil {
		return nil, err
	}
	n := m.Chunks()
	img := &Image{
		manifest: m, id: m.ID(), dense: blank != nil, holds: 1, codeMissing: m.CodeChunks(),
		codeReady: make(chan struct{}), whole: make(chan struct{}), lost: make(chan struct{}),
		claimed: snapshot.NewBitmap(n), present: snapshot.NewBitmap(n), wanted: snapshot.NewBitmap(n),
		seals: make([]byte, n*m.SealSize()), payloads: payloads{spans: make([]span, n)}, sleepers: make(map[int][]*watch),
	}
	img.released.L = &img.mu
	if err := img.allocate(blank); err != nil {
		return nil, err
	}
	if img.Surplus() > 0 {
		go img.clearForeign(m.MemoryBytes) // no chunk will, and the first clone should not wait for it
	}
	if img.codeMissing == 0 {
		close(img.codeReady)
	}
	if n == 0 {
		close(img.whole)
	}
	return img, nil
}

// allocate makes the regions and the arena. The blank may be nil.
func (img *Image) allocate(blank *Blank) (err error) {
	m, useUffd := img.manifest, LazySupported() == nil
	// The name shows in /proc/PID/maps, which tells from outside what an instance runs.
	if img.code, err = newRegion("forktree:"+img.id.String(), m.CodeBytes, useUffd); err != nil {
		return err
	}
	if img.dense {
		img.memory, err = blank.takeRegion(m.MemoryBytes)
	} else {
		img.memory, err = newRegion(memoryName, capacityFor(m.MemoryBytes), useUffd)
	}
	if err != nil {
		img.code.close()
		return err
	}
	img.memory.extent = max(img.memory.extent, m.MemoryBytes)
	if img.dense && blank.size.Arena >= m.PackedBytes {
		img.payloads.arena = blank.takeArena(m.PackedBytes)
		return nil
	}
	img.payloads.frugal = img.dense
	if img.payloads.arena, err = newArena(m.PackedBytes); err != nil {
		img.code.close()
		img.memory.close()
	}
	return err
}

// Manifest returns the snapshot's manifest.
func (img *Image) Manifest() snapshot.Manifest { return img.manifest }

// ID returns the snapshot's name.
func (img *Image) ID() snapshot.ID { return img.id }

// CodeFile returns a read-only descriptor of the code, which the image owns.
// Nobody may read it before CodeReady.
func (img *Image) CodeFile() *os.File { return img.code.file }

// MemoryFile returns a read-only descriptor of the memory, which the image
// owns. Until the image is whole it may only be used through private.Map. The
// file is longer than the memory, and has zeros there. The result is nil if the
// image was lost before an earlier one's bytes could be cleared.
func (img *Image) MemoryFile() *os.File {
	if !img.exposed.Load() && img.dense && img.clearForeign(0) != nil {
		return nil
	}
	img.exposed.Store(true)
	return img.memory.file
}

// ServersMemoryFile is MemoryFile for a process that may make any system call. With vmsplice or
// MSG_ZEROCOPY it can leave references to the pages in a socket, which outlive it and which
// nothing shows. So no other image will be put in this memory.
func (img *Image) ServersMemoryFile() *os.File {
	img.served.Store(true)
	return img.MemoryFile()
}

// CodeReady is closed once all of the code is here.
func (img *Image) CodeReady() <-chan struct{} { return img.codeReady }

// Whole is closed once every chunk is here.
func (img *Image) Whole() <-chan struct{} { return img.whole }

// Lost is closed when the image can no longer be relied on. Its clones must be
// killed.
func (img *Image) Lost() <-chan struct{} { return img.lost }

// Err says why the image is lost, or is nil.
func (img *Image) Err() error {
	img.mu.Lock()
	defer img.mu.Unlock()
	return img.err
}

// Has reports whether chunk i is here.
func (img *Image) Has(i int) bool {
	img.mu.Lock()
	defer img.mu.Unlock()
	return img.present.Has(i)
}

// Count returns the number of chunks that are here.
func (img *Image) Count() int {
	img.mu.Lock()
	defer img.mu.Unlock()
	return len(img.arrivals.chunks)
}

// Bitmap returns the set of chunks that are here.
func (img *Image) Bitmap() snapshot.Bitmap {
	img.mu.Lock()
	defer img.mu.Unlock()
	return slices.Clone(img.present)
}

// Put verifies a sealed chunk and adds it. An error that wraps
// snapshot.ErrBadChunk leaves the image as it was; after any other it is lost.
func (img *Image) Put(sealed []byte) error {
	c, err := img.manifest.Open(sealed)
	if err != nil {
		return err
	}
	return img.Add(c)
}

// Add is Put for a chunk that this image's manifest has already opened. It
// wakes whoever waits for the chunk, and ignores one that it has.
func (img *Image) Add(c snapshot.Chunk) error { return img.add(c, img.payloads.relays.Load() > 0) }

// AddRelayed is Add for a chunk that other nodes will ask for.
func (img *Image) AddRelayed(c snapshot.Chunk) error { return img.add(c, true) }

func (img *Image) add(c snapshot.Chunk, relayed bool) error {
	defer img.throttle.enter()() // before the hold, or Recycle would wait for its rests
	if err := img.hold(); err != nil {
		return err
	}
	defer img.release()

	if !img.claim(c.Index) {
		return nil
	}
	copy(img.seal(c.Index), c.Seal)
	if !c.Raw() && (!img.payloads.frugal || relayed) {
		img.payloads.keep(c.Index, c.Payload)
	}
	region, offset, size := img.locate(c.Index)
	if region == img.memory && img.dense && (img.wantsHuge.Load() || img.throttle.paced()) {
		region.makeHugePage(offset)
	}
	// A server is let in only to chunks that have come. A page that one has made too early,
	// by tampering with its userfaultfd, has so been seen by no other.
	if err := region.fill(offset, size, c, img.served.Load()); err != nil {
		err = fmt.Errorf("filling chunk %d: %w", c.Index, err)
		img.Lose(err)
		return err
	}
	img.announce(c.Index)
	return nil
}

// claim gives the caller the sole right to fill a chunk, unless another was first.
func (img *Image) claim(i int) bool {
	img.mu.Lock()
	defer img.mu.Unlock()
	first := !img.claimed.Has(i)
	img.claimed.Set(i)
	return first
}

func (img *Image) seal(i int) []byte {
	size := img.manifest.SealSize()
	return img.seals[i*size:][:size]
}

func (img *Image) announce(i int) {
	img.mu.Lock()
	img.present.Set(i)
	if i < img.manifest.CodeChunks() {
		if img.codeMissing--; img.codeMissing == 0 {
			close(img.codeReady)
		}
	}
	img.arrivals.append(i)
	if len(img.arrivals.chunks) == img.manifest.Chunks() {
		close(img.whole)
	}
	sleepers := img.sleepers[i]
	delete(img.sleepers, i)
	img.mu.Unlock()

	for _, w := range sleepers {
		w.wake(i)
	}
}

// WithChunk lends chunk i, sealed and in two parts, to use. Nothing is copied,
// and the bytes stay mapped until use returns.
func (img *Image) WithChunk(i int, use func(seal, payload []byte) error) error {
	if err := img.hold(); err != nil {
		return err
	}
	defer img.release()
	if !img.Has(i) {
		return fmt.Errorf("chunk %d has not arrived", i)
	}
	region, offset, size := img.locate(i)
	return img.payloads.lend(i, region.mem[offset:][:size], func(payload []byte) error {
		return use(img.seal(i), payload)
	})
}

func (img *Image) locate(i int) (r *region, offset int64, size int) {
	code, offset, size := img.manifest.Extent(i)
	if code {
		return img.code, offset, size
	}
	return img.memory, offset, size
}

// Lose gives the image up. Clones that wait for a page are left waiting, never
// woken onto a hole. Only the first reason is kept.
func (img *Image) Lose(reason error) {
	img.mu.Lock()
	defer img.mu.Unlock()
	if img.err == nil {
		img.err = reason
		close(img.lost)
	}
}

// Close loses the image and lets go of its memory, which the kernel frees once
// the last clone is gone.
func (img *Image) Close() {
	img.Lose(ErrClosed)
	img.mu.Lock()
	first := !img.closed
	img.closed = true
	img.mu.Unlock()
	if first {
		img.release()
	}
}

// hold keeps the mappings in place until release.
func (img *Image) hold() error {
	img.mu.Lock()
	defer img.mu.Unlock()
	if img.err == nil {
		img.holds++
	}
	return img.err
}

func (img *Image) release() {
	img.mu.Lock()
	img.holds--
	last := img.holds == 0
	img.released.Signal()
	img.mu.Unlock()
	if last {
		img.code.close()
		img.memory.close()
		img.payloads.drop()
	}
}
