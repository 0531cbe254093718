package output

import (
	"bytes"
	"log/slog"
	"regexp"
	"sync"
	"time"
)

const (
	// MaxLineBytes is where a line is cut.
	MaxLineBytes      = 1024
	maxLinesPerSecond = 50
	// floodPause lets 8 MB a second through, with the 32 KiB that io.Copy reads at once.
	floodPause = 4 * time.Millisecond
)

// thrown matches the line on which Node.js or Java names an exception.
var thrown = regexp.MustCompile(`^(\w*Error( \[\w+\])?: |Exception in thread )`)

// A Writer turns what a process prints into log records, dropping what is too
// long or too much.
type Writer struct {
	Redactor // knows the secrets that the process was told

	mu          sync.Mutex
	log         *slog.Logger
	keep        func(line string) // may be nil
	line        []byte
	second      time.Time // when the lines now being counted began
	lines       int
	writes      int
	last        []byte
	lastIsFatal bool
}

// NewWriter returns a writer for one process.
func NewWriter(log *slog.Logger) *Writer { return &Writer{log: log} }

// Label says whose all later lines are, and who else gets them.
func (o *Writer) Label(function, instance string, keep func(function, instance, line string)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.log = o.log.With("function", function, "instance", instance)
	if keep != nil {
		o.keep = func(line string) { keep(function, instance, line) }
	}
}

// Mute passes no later line on. The last words are still kept.
func (o *Writer) Mute() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.log, o.keep = slog.New(slog.DiscardHandler), nil
}

// Write takes its time during a flood. The process then waits at its pipe, and the
// node reads seldom and much at once.
func (o *Writer) Write(text []byte) (int, error) {
	if flood := o.take(text); flood {
		time.Sleep(floodPause)
	}
	return len(text), nil
}

func (o *Writer) take(text []byte) (flood bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now := time.Now(); now.Sub(o.second) > time.Second {
		o.second, o.lines, o.writes = now, 0, 0
	}
	for part := range bytes.Lines(text) {
		part, ended := bytes.CutSuffix(part, []byte("\n"))
		o.line = append(o.line, part[:min(len(part), MaxLineBytes-len(o.line))]...)
		if ended && len(o.line) > 0 {
			o.emit(o.line)
			o.line = o.line[:0]
		}
	}
	o.writes++
	return o.writes > maxLinesPerSecond
}

func (o *Writer) emit(printed []byte) {
	if !o.lastIsFatal { // a stack trace follows the line that matters
		o.last = append(o.last[:0], printed...)
		o.lastIsFatal = isFatal(printed)
	}
	var line string
	switch o.lines++; {
	case o.lines <= maxLinesPerSecond:
		line = o.shown(printed)
		o.log.Info("function output", "line", line)
	case o.lines == maxLinesPerSecond+1:
		line = "function output is dropped for the rest of this second"
		o.log.Warn(line)
	default:
		return
	}
	if o.keep != nil {
		o.keep(line)
	}
}

func isFatal(line []byte) bool {
	// The search keeps the pattern, which is slow, from nearly all lines of a flood.
	return bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) ||
		bytes.IndexByte(line, 'E') >= 0 && len(line) > len("Error: ") && thrown.Match(line)
}

func (o *Writer) shown(line []byte) string { return o.redact(string(line), len(line) == MaxLineBytes) }

// LastWords returns the line most likely to say why the process died.
func (o *Writer) LastWords() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.shown(o.last)
}
