package snapshot

import (
	"io"

	"golang.org/x/sys/unix"
)

// Flush returns once the chunks that have been added are with the disk. A copy that is made in the background calls it
// often. Otherwise the kernel would write it all in one burst, and whoever else syncs a file would wait for that.
func (w *Writer) Flush() error {
	if err := unix.SyncFileRange(int(w.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
		return w.explain(err)
	}
	return nil
}

// FileBytes returns the size of the snapshot's file.
func (m Manifest) FileBytes() int64 {
	const fixed = 1024 // at most: the heads of the file and of the manifest, and the key
	return fixed + int64(len(m.State)) + int64(m.Chunks())*(tableEntrySize+cipherOverhead) + m.WireBytes
}

// WrapReads has chunks read through wrap's result, which may time the disk. Call it before any is read.
func (f *File) WrapReads(wrap func(io.ReaderAt) io.ReaderAt) { f.r = wrap(f.r) }

// TrustCipher has WithChunk take a chunk that the cipher authenticates, without hashing it again. A copy's key is its own
// and is bound to the snapshot's name, and a Writer encrypts only verified chunks, each with its index. So only a holder
// of the store's key could make another chunk pass. A copy in the clear is still hashed.
func (f *File) TrustCipher() { f.trusted = f.cipher != nil }
