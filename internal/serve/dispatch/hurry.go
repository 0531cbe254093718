package dispatch

import (
	"fmt"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// Hurry is for a Shutdown that can wait no longer for streams and requests. Each instance's grace begins now.
func (p *Pool) Hurry() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for in := range p.instances {
		if in.GivesStreamsTime() {
			in.CutStreamsShort()
		}
		in.streams.hurried = true
		if hurrier, ok := in.process.(runtime.Hurrier); ok {
			hurrier.Hurry()
		}
	}
}

// ReportCutStreams is for those of the function's that a gateway has aborted.
func (p *Pool) ReportCutStreams(streams int, why string) {
	p.node.Log(event.Event{Kind: event.WorkCutOff, Function: p.function, Reason: fmt.Sprintf("open streams: %d; %s", streams, why)})
}
