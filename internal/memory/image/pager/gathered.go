package pager

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// A runtime may touch a page here and there all over its heap, as V8's collector does the head of each of its
// blocks. Each would cost a lazy clone a whole chunk. So a snapshot has second copies of such pages, side by side.
// journal/decisions/lazy-servers.md has the evidence.

const (
	// A chunk of which more than fewPages are touched is worth having whole.
	fewPages = 4
	// mostGathered bounds the bytes of the copies, of which each lazy clone gets its own.
	mostGathered = 32 << 20
	numberBytes  = 4
)

// Gathered says where a snapshot's memory has those copies. The pages' numbers come first, in order.
type Gathered struct {
	At    uint64 // on a chunk's boundary
	Pages int
}

func (g Gathered) offsetOf(nth int) uint64 {
	return g.At + roundUp(uint64(g.Pages*numberBytes)) + uint64(nth)*pageSize
}

// A survey records the pages that a tree touches.
type survey struct {
	mu      sync.Mutex
	touched map[int]uint64 // a bit for each page, by chunk; nil unless it is on
}

// Survey has a tree fault on each page from now on, until Gather. The source must not be whole.
func (p *Pager) Survey() {
	p.survey.mu.Lock()
	defer p.survey.mu.Unlock()
	p.survey.touched = map[int]uint64{}
}

// note records a fault at an offset into the memory, and reports whether that page alone is to be filled.
func (s *survey) note(offset uint64) (alone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.touched == nil {
		return false
	}
	chunk := int(offset / chunkSize)
	s.touched[chunk] |= 1 << (offset % chunkSize / pageSize)
	return bits.OnesCount64(s.touched[chunk]) <= fewPages
}

// Gather ends a survey, and returns the copies and their number. It leaves out the chunks that clones have anyway.
// A page comes with the one before it: where it heads an allocator's block, that one has the small objects which filled the last block up.
func (p *Pager) Gather(memory io.ReaderAt, has func(chunk int) bool) (copies []byte, pages int, err error) {
	p.survey.mu.Lock()
	touched := p.survey.touched
	p.survey.touched = nil
	p.survey.mu.Unlock()
	var numbers []uint32
	for _, chunk := range slices.Sorted(maps.Keys(touched)) {
		for rest := touched[chunk]; rest != 0 && bits.OnesCount64(touched[chunk]) <= fewPages; rest &= rest - 1 {
			page := uint32(uint64(chunk)*chunkSize/pageSize) + uint32(bits.TrailingZeros64(rest))
			numbers = append(numbers, max(page, 1)-1, page)
		}
	}
	numbers = slices.DeleteFunc(slices.Compact(numbers), func(page uint32) bool { return has(int(uint64(page) * pageSize / chunkSize)) })
	numbers = numbers[:min(len(numbers), int(mostGathered/pageSize))]
	g := Gathered{Pages: len(numbers)}
	copies = make([]byte, g.offsetOf(g.Pages))
	_, err = binary.Encode(copies, binary.LittleEndian, numbers)
	for nth, page := range numbers {
		_, failure := memory.ReadAt(copies[g.offsetOf(nth):][:pageSize], int64(uint64(page)*pageSize))
		err = errors.Join(err, failure)
	}
	return copies, g.Pages, err
}

// UseGathered has Guard give the tree those pages, if it is traced or the source is not whole.
func (p *Pager) UseGathered(g Gathered) { p.gathered = g }

func (p *Pager) fillGathered() error {
	g := p.gathered
	var list []byte
	for len(list) < g.Pages*numberBytes {
		if err := p.source.WithMemory(p.ctx, int(g.At+uint64(len(list)))/chunkSize, func(plain []byte) { list = append(list, plain...) }); err != nil {
			return err
		}
	}
	numbers := make([]uint32, g.Pages)
	if err := binary.Read(bytes.NewReader(list), binary.LittleEndian, numbers); err != nil {
		return err
	}
	return p.eachSpace(func(s *space, fd uffd.FD) error {
		return s.do(fd, func() (err error) {
			for _, e := range s.ledger.extents {
				nth, _ := slices.BinarySearch(numbers, uint32(e.Offset/pageSize))
				for ; err == nil && !e.unsure && nth < len(numbers) && uint64(numbers[nth])*pageSize < e.Offset+e.End-e.Start; nth++ {
					page := e.Start + uint64(numbers[nth])*pageSize - e.Offset
					// To the ledger a shared page is then one that the process has written to.
					second := Extent{Start: page, End: page + pageSize, Offset: g.offsetOf(nth)}
					err = s.withFiller(second, func(fill filler) error { return fillRun(fd, second, fill) })
				}
			}
			return err
		})
	})
}
