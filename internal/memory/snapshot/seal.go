package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Contents is what a runtime captured of a warm function.
type Contents struct {
	Runtime      string
	Code, Memory *io.SectionReader // nil means empty
	State        []byte
	Hot          []int64 // offsets into Memory that a clone will need soon, hottest first
	Layers       []Layer // of a container image; like Hot, they are no part of the snapshot
}

// Sealed is contents with their manifest. It reads the contents again for
// any chunk whose payload it has not kept, so they must stay readable and unchanged.
type Sealed struct {
	contents Contents
	manifest Manifest
	heads    []head
	tree     tree
	payloads *Spool
}

// A workspace holds the buffers for making one chunk's payload.
type workspace struct {
	packer
	plain [ChunkSize]byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// Seal hashes the contents on all cores and makes their manifest.
func Seal(ctx context.Context, c Contents) (*Sealed, error) { return NewSpool().Seal(ctx, c) }

// Seal is the package's, and uses the spool up.
func (spool *Spool) Seal(ctx context.Context, c Contents) (*Sealed, error) {
	m := Manifest{Runtime: c.Runtime, CodeBytes: sizeOf(c.Code), MemoryBytes: sizeOf(c.Memory)}
	if len(c.State) > 0 {
		m.State = bytes.Clone(c.State)
	}
	if err := m.Validate(); err != nil {
		return nil, err
	}
	for _, offset := range c.Hot {
		if offset >= 0 && offset < m.MemoryBytes {
			if m.Hot == nil {
				m.Hot = NewBitmap(m.Chunks())
			}
			m.Hot.Set(m.CodeChunks() + int(offset/ChunkSize))
		}
	}
	s := &Sealed{contents: c, manifest: m, heads: make([]head, m.Chunks()), payloads: spool}
	spool.begin(m.Chunks())
	leaves := make([]digest, m.Chunks())
	var wire, packed atomic.Int64
	err := inParallel(ctx, m.Chunks(), func(i int) error {
		w := workspaces.Get().(*workspace)
		defer workspaces.Put(w)
		plain, err := s.read(w, i)
		if err != nil {
			return err
		}
		contents := hash(plain)
		codec, payload := spool.donor.Load().pack(w, plain, contents, spool.plainMemory && i >= m.CodeChunks())
		s.heads[i] = newHead(i, codec, payload, contents)
		leaves[i] = hash(s.heads[i][:])
		s.payloads.note(i, codec, payload)
		wire.Add(int64(m.SealSize() + len(payload)))
		if codec != codecRaw {
			packed.Add(int64(len(payload)))
		}
		return nil
	})
	if err != nil {
		s.DropPayloads()
		return nil, err
	}
	s.tree = newTree(leaves, m.depth())
	s.manifest.Root, s.manifest.WireBytes, s.manifest.PackedBytes = s.tree.root(), wire.Load(), packed.Load()
	return s, nil
}

// Manifest returns the snapshot's manifest.
func (s *Sealed) Manifest() Manifest { return s.manifest }

// DropPayloads frees the compressed chunks, which take the manifest's PackedBytes, without waiting for the collector.
func (s *Sealed) DropPayloads() { s.payloads.Close() }

func (s *Sealed) sealedSize(i int) int { return s.manifest.SealSize() + s.payloads.spans[i].size }

// Order returns every chunk's index in the order for sending: the code, which
// a clone cannot start without, then the hot memory, then the rest.
func (s *Sealed) Order() []int {
	m := s.manifest
	order, listed := make([]int, 0, m.Chunks()), NewBitmap(m.Chunks())
	add := func(i int) {
		if !listed.Has(i) {
			listed.Set(i)
			order = append(order, i)
		}
	}
	for i := range m.CodeChunks() {
		add(i)
	}
	for _, offset := range s.contents.Hot {
		if offset >= 0 && offset < m.MemoryBytes {
			add(m.CodeChunks() + int(offset/ChunkSize))
		}
	}
	for i := range m.Chunks() {
		add(i)
	}
	return order
}

// AppendChunk appends chunk i, sealed. It is safe for concurrent use.
func (s *Sealed) AppendChunk(dst []byte, i int) ([]byte, error) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	dst = s.tree.appendProof(append(dst, s.heads[i][:]...), i)
	if payload, kept := s.payloads.read(i, &w.plain); kept {
		return append(dst, payload...), nil
	}
	payload, err := s.read(w, i)
	if err != nil {
		return nil, err
	}
	if codec(s.heads[i][codecAt]) != codecRaw {
		_, payload = w.pack(payload)
	}
	return append(dst, payload...), nil
}

// WriteTo puts every chunk in a stored copy that is still empty, in the order for sending.
// wrote hears of each one's size, from several goroutines.
func (s *Sealed) WriteTo(ctx context.Context, w *Writer, wrote func(bytes int)) error {
	order, offsets := s.Order(), make([]int64, len(s.heads))
	for _, i := range order {
		offsets[i] = w.allot(i, s.sealedSize(i))
	}
	return inParallel(ctx, len(order), func(k int) error {
		buf, i := chunkBuffers.Get().(*[maxStoredSize]byte), order[k]
		defer chunkBuffers.Put(buf)
		sealed, err := s.AppendChunk(buf[:0], i)
		if err != nil {
			return err
		}
		if _, err := s.manifest.Open(sealed); err != nil { // as it would if the contents had changed
			return err
		}
		defer wrote(len(sealed))
		return w.writeAt(i, sealed, offsets[i])
	})
}

// Each passes every sealed chunk to put, in the order for sending. The bytes
// are valid only during the call.
func (s *Sealed) Each(ctx context.Context, put func(sealed []byte) error) error {
	batch := make([][]byte, 128) // compressed in parallel, then put in order
	for order := s.Order(); len(order) > 0; {
		n := min(len(batch), len(order))
		err := inParallel(ctx, n, func(k int) (err error) {
			batch[k], err = s.AppendChunk(batch[k][:0], order[k])
			return err
		})
		if err != nil {
			return err
		}
		for _, sealed := range batch[:n] {
			if err := put(sealed); err != nil {
				return err
			}
		}
		order = order[n:]
	}
	return nil
}

func (s *Sealed) read(w *workspace, i int) ([]byte, error) {
	code, offset, size := s.manifest.Extent(i)
	from := s.contents.Memory
	if code {
		from = s.contents.Code
	}
	if n, err := from.ReadAt(w.plain[:size], offset); n < size {
		return nil, fmt.Errorf("reading chunk %d of the warm function: %w", i, err)
	}
	return w.plain[:size], nil
}

func sizeOf(r *io.SectionReader) int64 {
	if r == nil {
		return 0
	}
	return r.Size()
}

type workersKey struct{}

// WithWorkers returns a context under which no job of this package runs on more than so many goroutines.
func WithWorkers(ctx context.Context, most int) context.Context {
	return context.WithValue(ctx, workersKey{}, most)
}

func workers(ctx context.Context) int {
	const few = 8 // a larger machine gives half of its processors, and keeps the rest for requests
	processors := runtime.GOMAXPROCS(0)
	most, _ := ctx.Value(workersKey{}).(int)
	return min(max(few, processors/2), processors, cmp.Or(most, processors))
}

// inParallel calls do for 0 to n-1, and stops at the first error.
func inParallel(ctx context.Context, n int, do func(i int) error) error {
	g, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(n, workers(ctx)) {
		g.Go(func() error {
			for ctx.Err() == nil {
				i := int(next.Add(1) - 1)
				if i >= n {
					return nil
				}
				if err := do(i); err != nil {
					return err
				}
				runtime.Gosched() // two such jobs may have every processor
			}
			return ctx.Err()
		})
	}
	return g.Wait()
}
