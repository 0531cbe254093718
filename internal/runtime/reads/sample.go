package reads

import (
	"hash/crc32"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
)

// Shape stands for an answer's status and length, and is never 0. Missing data changes those, where a date in the body seldom does.
func Shape(answer abi.Response) uint32 {
	const statuses = 1000
	return uint32(len(answer.Body)*statuses+answer.Status)<<1 | 1
}

// Digest stands for an answer's status and body.
func Digest(answer abi.Response) uint32 {
	return crc32.Update(uint32(answer.Status), crc32.IEEETable, answer.Body)
}

// NoteSample records how the start answered the sample.
func (r *Record) NoteSample(answer abi.Response) {
	if r != nil {
		r.sample.Store(Shape(answer))
	}
}

// Sample is the Shape of that answer, or 0.
func (r *Record) Sample() uint32 { return r.sample.Load() }

// A sampleSeen is how the replicas of one revision have answered the sample without their hosts.
type sampleSeen struct {
	revision time.Time // its Start.At
	digest   uint32
	varies   bool
}

// SampleVaries takes the digest of a replica that lacks its hosts. It reports whether two such replicas have differed,
// as they do if the answer has a process id or a host name.
func (h *History) SampleVaries(revision manifest.Function, digest uint32) bool {
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	seen, known := h.samples[revision.Name]
	if !known || !seen.revision.Equal(revision.Start.At) {
		seen = sampleSeen{revision: revision.Start.At, digest: digest}
	}
	seen.varies = seen.varies || digest != seen.digest
	if h.samples == nil {
		h.samples = map[string]sampleSeen{}
	}
	h.samples[revision.Name] = seen
	return seen.varies
}
