package wasm

import (
	"bytes"
	"log/slog"
	"strings"
	"sync"
	"time"
)

const (
	maxLineBytes      = 1024
	maxLinesPerSecond = 50
)

// An output turns what a process prints into log records, dropping what is too
// long or too much.
type output struct {
	mu          sync.Mutex
	log         *slog.Logger
	line        []byte
	second      time.Time // when the lines now being counted began
	lines       int
	last        string
	lastIsFatal bool
}

// label adds attributes to all later records.
func (o *output) label(attributes ...any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.log = o.log.With(attributes...)
}

func (o *output) Write(text []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for part := range bytes.Lines(text) {
		part, ended := bytes.CutSuffix(part, []byte("\n"))
		o.line = append(o.line, part[:min(len(part), maxLineBytes-len(o.line))]...)
		if ended && len(o.line) > 0 {
			o.emit(string(o.line))
			o.line = o.line[:0]
		}
	}
	return len(text), nil
}

func (o *output) emit(line string) {
	if !o.lastIsFatal { // a stack trace follows the line that matters
		o.last = line
		o.lastIsFatal = strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	}
	if now := time.Now(); now.Sub(o.second) > time.Second {
		o.second, o.lines = now, 0
	}
	switch o.lines++; {
	case o.lines <= maxLinesPerSecond:
		o.log.Info("function output", "line", line)
	case o.lines == maxLinesPerSecond+1:
		o.log.Warn("function output is dropped for the rest of this second")
	}
}

// lastWords returns the line most likely to say why the process died.
func (o *output) lastWords() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last
}
