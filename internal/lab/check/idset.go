package check

import (
	"bytes"
	"hash/crc32"
	"os"
)

const (
	idBuckets   = 256
	idBlockSize = 16 << 10
)

// idSet finds repeated ids exactly, without keeping them in memory. Ids are
// sorted into buckets by hash and spilled to a temporary file in blocks; in the
// end one bucket at a time is read back. Ids hold no newline.
type idSet struct {
	buckets [idBuckets]idBucket
	spill   *os.File // already unlinked
	size    int64
	err     error
}

type idBucket struct {
	pending []byte
	blocks  []idBlock
}

type idBlock struct {
	offset int64
	size   int
}

func (s *idSet) add(id string) {
	b := &s.buckets[crc32.ChecksumIEEE([]byte(id))%idBuckets]
	b.pending = append(append(b.pending, id...), '\n')
	if len(b.pending) < idBlockSize {
		return
	}
	if s.err == nil {
		s.err = s.write(b)
	}
	b.pending = b.pending[:0]
}

func (s *idSet) write(b *idBucket) (err error) {
	if s.spill == nil {
		if s.spill, err = os.CreateTemp("", "forktree-ids-"); err != nil {
			return err
		}
		if err := os.Remove(s.spill.Name()); err != nil {
			return err
		}
	}
	if _, err := s.spill.WriteAt(b.pending, s.size); err != nil {
		return err
	}
	b.blocks = append(b.blocks, idBlock{s.size, len(b.pending)})
	s.size += int64(len(b.pending))
	return nil
}

// finish calls repeated for each repeat. It returns the distinct ids of the
// first bucket, a sample that is drawn alike on every machine.
func (s *idSet) finish(repeated func(id string)) (sample []string, err error) {
	if s.spill != nil {
		defer s.spill.Close()
	}
	seen := map[string]bool{}
	for i, b := range s.buckets {
		clear(seen)
		text := b.pending
		for _, block := range b.blocks {
			text = append(text, make([]byte, block.size)...)
			if _, err := s.spill.ReadAt(text[len(text)-block.size:], block.offset); err != nil {
				return nil, err
			}
		}
		for line := range bytes.Lines(text) {
			id := string(line[:len(line)-1])
			if seen[id] {
				repeated(id)
			} else if i == 0 {
				sample = append(sample, id)
			}
			seen[id] = true
		}
	}
	return sample, s.err
}

func eachRepeat(ids []string, repeated func(id string)) {
	seen := map[string]bool{}
	for _, id := range ids {
		if seen[id] {
			repeated(id)
		}
		seen[id] = true
	}
}
