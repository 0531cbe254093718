package output

import (
	"bytes"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// MaxLineBytes is where a line is cut.
	MaxLineBytes      = 1024
	maxLinesPerSecond = 50

	// A shorter secret would blot out much, and be guessed from the blots.
	minHiddenBytes = 6
	maxHidden      = 256
	hiddenMark     = "[secret]"
)

// thrown matches the line on which Node.js or Java names an exception.
var thrown = regexp.MustCompile(`^(\w*Error( \[\w+\])?: |Exception in thread )`)

// A Writer turns what a process prints into log records, dropping what is too
// long or too much.
type Writer struct {
	mu          sync.Mutex
	log         *slog.Logger
	keep        func(line string) // may be nil
	hidden      []string          // the lines of the secrets that the process was told
	line        []byte
	second      time.Time // when the lines now being counted began
	lines       int
	last        string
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

// Hide keeps a secret out of later lines, if it is printed as it is.
func (o *Writer) Hide(secret []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for part := range bytes.Lines(secret) {
		part = bytes.TrimSpace(part)
		if len(part) >= minHiddenBytes && !slices.Contains(o.hidden, string(part)) {
			o.hidden = append(o.hidden[max(0, len(o.hidden)+1-maxHidden):], string(part))
		}
	}
}

// redact finds every secret before it replaces any, since replacing one could
// break up another and leave the rest of that in the clear.
func (o *Writer) redact(line string) string {
	var covered [MaxLineBytes]bool
	for _, secret := range o.hidden {
		for at := 0; at < len(line); at++ {
			next := strings.IndexByte(line[at:], secret[0])
			if next < 0 {
				break
			}
			at += next
			cutThrough := len(line) == MaxLineBytes && strings.HasPrefix(secret, line[at:])
			if cutThrough || strings.HasPrefix(line[at:], secret) {
				for i := at; i < min(at+len(secret), len(line)); i++ {
					covered[i] = true
				}
			}
		}
	}
	var shown strings.Builder
	for i := range len(line) {
		if !covered[i] {
			shown.WriteByte(line[i])
		} else if i == 0 || !covered[i-1] {
			shown.WriteString(hiddenMark)
		}
	}
	return shown.String()
}

func (o *Writer) Write(text []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for part := range bytes.Lines(text) {
		part, ended := bytes.CutSuffix(part, []byte("\n"))
		o.line = append(o.line, part[:min(len(part), MaxLineBytes-len(o.line))]...)
		if ended && len(o.line) > 0 {
			o.emit(o.redact(string(o.line)))
			o.line = o.line[:0]
		}
	}
	return len(text), nil
}

func (o *Writer) emit(line string) {
	if !o.lastIsFatal { // a stack trace follows the line that matters
		o.last = line
		o.lastIsFatal = strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || thrown.MatchString(line)
	}
	if now := time.Now(); now.Sub(o.second) > time.Second {
		o.second, o.lines = now, 0
	}
	switch o.lines++; {
	case o.lines <= maxLinesPerSecond:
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

// LastWords returns the line most likely to say why the process died.
func (o *Writer) LastWords() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last
}
