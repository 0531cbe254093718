package output

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"time"
)

const (
	// MaxLineBytes is the longest line that is kept whole.
	MaxLineBytes = 64 << 10
	// MaxQuoteBytes is how much is shown of a longer one, and of any line that an error quotes.
	MaxQuoteBytes = 1024
	// calmWrites is how many reads of its pipe a process gets each second with no floodPause.
	calmWrites = 50
	// floodPause lets 8 MB a second through, with the 32 KiB that io.Copy reads at once.
	floodPause = 4 * time.Millisecond
)

// notePrefix begins the lines that the node itself writes into an instance's output, each in one write.
const notePrefix = "forktree: "

// thrown matches the line on which Node.js or Java names an exception.
var thrown = regexp.MustCompile(`^(\w*Error( \[\w+\])?: |Exception in thread )`)

// A Writer turns what a process prints into log records. It drops what is too
// long or too much, and says so in a line of JSON.
type Writer struct {
	Redactor // knows the secrets that the process was told

	mu          sync.Mutex
	log         *slog.Logger
	keep        func(line string) // may be nil
	line        []byte
	length      int // of the line so far, with what did not fit
	budget      budget
	dropped     struct{ lines, bytes int } // and not reported yet
	second      time.Time                  // when the writes now being counted began
	writes      int
	last        []byte
	lastIsFatal bool
}

// NewWriter returns a writer for one process.
func NewWriter(log *slog.Logger) *Writer { return &Writer{log: log, budget: newBudget()} }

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
	now := time.Now()
	if now.Sub(o.second) > time.Second {
		o.second, o.writes = now, 0
	}
	if isNote(text) { // which must not land in the middle of the process's line
		o.emit(now, text[:len(text)-1], len(text)-1)
		text = nil
	}
	for part := range bytes.Lines(text) {
		part, ended := bytes.CutSuffix(part, []byte("\n"))
		o.line = append(o.line, part[:min(len(part), MaxLineBytes-len(o.line))]...)
		o.length += len(part)
		if ended && o.length > 0 {
			o.emit(now, o.line, o.length)
			o.line, o.length = o.line[:0], 0
		}
	}
	o.writes++
	return o.writes > calmWrites
}

// End is for when the process has gone. It passes on a last line that has no newline, which may stop in the middle of a secret.
func (o *Writer) End() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.length > MaxLineBytes {
		o.emit(time.Now(), o.line, o.length)
	} else if o.length > 0 {
		line := o.redact(string(o.line), true)
		o.emit(time.Now(), []byte(line), len(line))
	}
	o.line, o.length = nil, 0
}

func isNote(text []byte) bool {
	return bytes.HasPrefix(text, []byte(notePrefix)) && bytes.IndexByte(text, '\n') == len(text)-1
}

// emit takes a line, or the beginning of one of that length.
func (o *Writer) emit(now time.Time, printed []byte, length int) {
	quote := printed[:min(length, MaxQuoteBytes)]
	if !o.lastIsFatal { // a stack trace follows the line that matters
		o.last = append(o.last[:0], quote...)
		o.lastIsFatal = isFatal(quote)
	}
	if length > MaxLineBytes {
		printed = quote
	}
	switch {
	case !o.budget.allows(now, len(printed)):
		if o.dropped.lines == 0 {
			time.AfterFunc(time.Second, o.reportDrops)
		}
		o.dropped.lines++
		o.dropped.bytes += length
	case length > MaxLineBytes:
		start, _ := json.Marshal(o.shown(quote)) // a string cannot fail
		o.pass(slog.LevelWarn, fmt.Sprintf(`{"forktree":"a line was too long","bytes":%d,"start":%s}`, length, start))
	default:
		o.pass(slog.LevelInfo, strings.ToValidUTF8(o.Redact(string(printed)), "\uFFFD"))
	}
}

func (o *Writer) reportDrops() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pass(slog.LevelWarn, fmt.Sprintf(`{"forktree":"output was dropped","lines":%d,"bytes":%d}`, o.dropped.lines, o.dropped.bytes))
	o.dropped.lines, o.dropped.bytes = 0, 0
}

func (o *Writer) pass(level slog.Level, line string) {
	o.log.Log(context.Background(), level, "function output", "line", line)
	if o.keep != nil {
		o.keep(line)
	}
}

func isFatal(line []byte) bool {
	// The search keeps the pattern, which is slow, from nearly all lines of a flood.
	return bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) ||
		bytes.IndexByte(line, 'E') >= 0 && len(line) > len("Error: ") && thrown.Match(line)
}

func (o *Writer) shown(line []byte) string { return o.redact(string(line), len(line) == MaxQuoteBytes) }

// LastWords returns the line most likely to say why the process died.
func (o *Writer) LastWords() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.shown(o.last)
}
