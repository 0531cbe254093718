package snapshot

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// donorSlack is how much longer than they have saved a job's goroutines, all together, may wait for a donor's disk.
	donorSlack = 500 * time.Millisecond
	// usualPackTime stands for the time to compress a chunk, until that has been seen to be more.
	usualPackTime = 200 * time.Microsecond
)

// A Donor is a file of another snapshot, from which a chunk with the same contents can have its payload without being
// compressed. It is only a cache, and whoever takes a payload checks it. It gives no more once its disk has failed,
// or is not twice as quick as compressing. Nil gives nothing. See journal/decisions/quick-successors.md.
type Donor struct {
	chunks map[digest]int // the compressed ones, by their contents
	open   func() *File
	done   func(error)

	spent           atomic.Bool
	failure         atomic.Pointer[error]
	credit          atomic.Int64 // nanoseconds for which the disk may yet be waited for
	packs, packTime atomic.Int64 // of the chunks that had no payload from here
}

// NewDonor returns one for a file of u's snapshot, which it opens once it has a use for that. open returns nil if there is
// none. Otherwise done is called after Close, with any error that the file gave. u is not needed afterwards.
func NewDonor(u *Unpacked, open func() (_ *File, done func(error))) *Donor {
	d := &Donor{chunks: map[digest]int{}}
	for i := range u.Manifest.Chunks() {
		if h := u.head(i); codec(h[codecAt]) == codecLZ4 {
			d.chunks[h.contents()] = i
		}
	}
	d.credit.Store(int64(donorSlack))
	d.open = sync.OnceValue(func() (file *File) {
		if d.spent.Load() {
			return nil
		}
		if file, d.done = open(); file != nil {
			file.TrustCipher()
			file.Uncache()
		}
		return file
	})
	return d
}

// Close does not wait for the disk.
func (d *Donor) Close() {
	if d == nil {
		return
	}
	d.spent.Store(true)
	failure := d.failure.Load() // a read that is still under way may yet fail for being cut off
	go func() {
		switch {
		case d.open() == nil:
		case failure != nil:
			d.done(*failure)
		default:
			d.done(nil)
		}
	}()
}

// has reports whether the donor's snapshot has some contents compressed, whatever has become of its file.
func (d *Donor) has(contents digest) (has bool) {
	if d != nil {
		_, has = d.chunks[contents]
	}
	return has
}

// appendPayload appends what should be the compressed form of some contents, if it has that.
func (d *Donor) appendPayload(dst []byte, contents digest) (_ []byte, given bool) {
	if !d.has(contents) || d.spent.Load() {
		return dst, false
	}
	// Nothing can interrupt a call to a disk, so the read has its own goroutine and buffer.
	began, buf, read := time.Now(), chunkBuffers.Get().(*[maxStoredSize]byte), make(chan []byte, 1)
	go func() { read <- d.read(d.chunks[contents], buf[:0]) }()
	patience := time.NewTimer(time.Duration(d.credit.Load()))
	defer patience.Stop()
	var payload []byte
	select {
	case payload = <-read:
		defer chunkBuffers.Put(buf)
	case <-patience.C:
	}
	saved := max(int64(usualPackTime), d.packTime.Load()/max(1, d.packs.Load()))
	if d.credit.Add(saved/2-int64(time.Since(began))) <= 0 || payload == nil {
		d.spent.Store(true)
	}
	return append(dst, payload...), payload != nil
}

// read returns nil unless the file has chunk i compressed.
func (d *Donor) read(i int, buf []byte) (payload []byte) {
	file := d.open()
	if file == nil {
		return nil
	}
	err := file.WithChunk(i, func(c Chunk) error {
		if !c.Raw() {
			payload = append(buf, c.Payload...)
		}
		return nil
	})
	if err != nil {
		d.failure.Store(&err)
	}
	return payload
}

// notePacked hears when work began on a chunk that is now compressed. On busy cores that takes longer, as a read does.
func (d *Donor) notePacked(began time.Time) {
	if d != nil {
		d.packs.Add(1)
		d.packTime.Add(int64(time.Since(began)))
	}
}

// pack is packer.pack, with a payload of the donor's if that unpacks to the very same bytes.
// orPlain leaves a chunk as it is, unless the donor's snapshot has it compressed.
func (d *Donor) pack(w *workspace, plain []byte, contents digest, orPlain bool) (codec, []byte) {
	if payload, given := d.appendPayload(w.out[:0], contents); given {
		buf := chunkBuffers.Get().(*[maxStoredSize]byte)
		defer chunkBuffers.Put(buf)
		if unpacked := buf[:len(plain)]; len(payload) < len(plain) && unpack(codecLZ4, payload, unpacked) == nil && bytes.Equal(unpacked, plain) {
			return codecLZ4, payload
		}
	}
	if orPlain && !d.has(contents) {
		return codecRaw, plain
	}
	defer d.notePacked(time.Now())
	return w.pack(plain)
}
