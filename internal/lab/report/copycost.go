package report

import (
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A Work is what a node's process has done, since it started or in some span.
type Work struct {
	CPUSeconds float64 `json:"cpu_s"`
	Requests   int64   `json:"requests"` // those that entered there, and those that ran there
	ChunkBytes int64   `json:"chunk_bytes"`
}

func (w *Work) add(other Work) {
	w.CPUSeconds += other.CPUSeconds
	w.Requests += other.Requests
	w.ChunkBytes += other.ChunkBytes
}

// A CopyCost splits nodes' work between the spans in which they sent or
// received chunks and those in which they only served. Idle spans are left out,
// or a long wait after the traffic would make requests seem dear.
type CopyCost struct {
	Copying Work `json:"copying"`
	Other   Work `json:"other"`
}

// Span counts what lies between two readings of one process.
func (c *CopyCost) Span(from, to Work) {
	span := Work{to.CPUSeconds - from.CPUSeconds, to.Requests - from.Requests, to.ChunkBytes - from.ChunkBytes}
	if span.ChunkBytes > 0 {
		c.Copying.add(span)
	} else if span.Requests > 0 {
		c.Other.add(span)
	}
}

// Merge adds another node's spans.
func (c *CopyCost) Merge(other CopyCost) {
	c.Copying.add(other.Copying)
	c.Other.add(other.Other)
}

// PerImage is the CPU seconds of one copy, at both ends. A node serves while it
// copies, so its requests are taken off at what they cost at other times. The
// answer is nil if less than an image moved, or if that correction is the larger part.
func (c CopyCost) PerImage(images float64) *float64 {
	serving := float64(c.Copying.Requests) * score.Ratio(c.Other.CPUSeconds, float64(c.Other.Requests))
	copying := c.Copying.CPUSeconds - serving
	if images < 0.99 || copying <= serving || c.Copying.Requests > 0 && c.Other.Requests == 0 {
		return nil
	}
	return new(copying / images)
}
