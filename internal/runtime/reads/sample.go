package reads

import (
	"hash/crc32"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
)

// Digest stands for an answer's status and body. It is never 0, and too short to give a secret in the body away.
func Digest(answer abi.Response) uint32 {
	return crc32.Update(uint32(answer.Status), crc32.IEEETable, answer.Body) | 1
}

// NoteSample records how the start answered the sample.
func (r *Record) NoteSample(answer abi.Response) {
	if r != nil {
		r.sample.Store(Digest(answer))
	}
}

// Sample is the Digest of that answer, or 0.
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
