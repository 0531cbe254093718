package sim

import (
	"math"

	"github.com/forktree/forktree/internal/lab/scenario"
	chunked "github.com/forktree/forktree/internal/memory/snapshot"
)

// runChunks is how many chunks the simulator moves as one, as package link asks for them.
const runChunks = 4

// An imageSize measures a function's image, in bytes.
type imageSize struct {
	memoryBytes, wireBytes float64
	packedBytes            float64 // of memoryBytes, those that travel compressed
	chunks                 int
	runs, codeRuns         int // of chunks; the code comes first
}

func (c *Costs) sizeOf(f scenario.Function) imageSize {
	heap, rest := float64(f.HeapMB)*1e6, (c.OverheadMB+c.CodeMB)*1e6
	s := imageSize{memoryBytes: heap + rest, packedBytes: rest, wireBytes: heap + rest*c.RestPacked}
	// Random bytes are in every chunk, and a chunk that would shrink by under an eighth stays raw.
	if ratio := f.Incompressible + (1-f.Incompressible)*c.HeapPacked; ratio < 7.0/8 {
		s.packedBytes += heap
		s.wireBytes -= heap * (1 - ratio)
	}
	s.chunks = int(math.Ceil(s.memoryBytes / chunked.ChunkSize))
	s.runs = (s.chunks + runChunks - 1) / runChunks
	s.codeRuns = min(s.runs, int(math.Ceil(c.CodeMB*1e6*c.RestPacked/s.runBytes())))
	return s
}

// runBytes is the mean size of a run on the wire.
func (s imageSize) runBytes() float64 { return s.wireBytes / float64(s.runs) }

// payloadBytes is the size of the compressed chunks, which a node keeps beside the image.
func (s imageSize) payloadBytes() float64 { return s.packedBytes - (s.memoryBytes - s.wireBytes) }

// sending and intake are the CPU seconds of one copy, at the parent and at the child.
func (c *Costs) sending(s imageSize) float64 { return c.SendMB.Seconds() * s.wireBytes / 1e6 }

func (c *Costs) intake(s imageSize) float64 {
	return (c.ReceiveMB.Seconds()*s.wireBytes + c.UnpackMB.Seconds()*s.packedBytes + c.FillMB.Seconds()*s.memoryBytes) / 1e6
}
