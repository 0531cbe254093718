package linkmodel

import "sync"

const blockBytes = 64 << 10

var blockPool = sync.Pool{New: func() any { return new(make([]byte, 0, blockBytes)) }}

// A block is some bytes, and where their buffer goes once they are discarded.
type block struct {
	bytes *[]byte
	pool  *sync.Pool
}

// buffer is a queue of bytes in pooled blocks. An empty one holds no block.
type buffer struct {
	blocks fifo[block]
	start  int // offset of the first byte in the first block
	size   int
}

func (b *buffer) append(p []byte) {
	for len(p) > 0 {
		if b.blocks.len() == 0 || len(*b.last()) == cap(*b.last()) {
			b.adopt(block{blockPool.Get().(*[]byte), &blockPool})
		}
		last := b.last()
		n := min(len(p), cap(*last)-len(*last))
		*last = append(*last, p[:n]...)
		b.size += n
		p = p[n:]
	}
}

func (b *buffer) last() *[]byte { return b.blocks.at(b.blocks.len() - 1).bytes }

func (b *buffer) adopt(next block) {
	b.blocks.push(next)
	b.size += len(*next.bytes)
}

// peek appends the first n bytes to dst. They stay valid until discarded.
func (b *buffer) peek(dst [][]byte, n int) [][]byte {
	for i, from := 0, b.start; n > 0; i, from = i+1, 0 {
		part := (*b.blocks.at(i).bytes)[from:]
		part = part[:min(len(part), n)]
		dst = append(dst, part)
		n -= len(part)
	}
	return dst
}

func (b *buffer) discard(n int) {
	b.start += n
	b.size -= n
	for b.blocks.len() > 0 && b.start >= len(*b.blocks.at(0).bytes) {
		first := b.blocks.pop()
		b.start -= len(*first.bytes)
		*first.bytes = (*first.bytes)[:0]
		first.pool.Put(first.bytes)
	}
}

// fifo is a queue that stops allocating once it has reached its working size.
type fifo[T any] struct {
	items []T
	head  int
}

func (q *fifo[T]) len() int   { return len(q.items) - q.head }
func (q *fifo[T]) at(i int) T { return q.items[q.head+i] }
func (q *fifo[T]) push(v T)   { q.items = append(q.items, v) }

func (q *fifo[T]) pop() T {
	v := q.items[q.head]
	clear(q.items[q.head:][:1])
	if q.head++; q.head >= q.len() {
		n := copy(q.items, q.items[q.head:])
		clear(q.items[n:])
		q.items, q.head = q.items[:n], 0
	}
	return v
}
