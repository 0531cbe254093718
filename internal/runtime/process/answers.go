package process

import (
	"strings"
	"sync"

	"github.com/forktree/forktree/internal/runtime/process/egress"
)

const seemingSuccess = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}"

// An answerBook keeps a parent's first answer to each plain HTTP request, by its method and path, and to each read from
// a database, by its bytes. A trial clone that is given those goes on past a login or a reload, and no call reaches a host.
type answerBook struct {
	mu               sync.Mutex
	answers, results chapter
}

// A chapter has bounds of its own.
type chapter struct {
	entries map[question][]byte
	bytes   int
}

type question struct{ target, text string }

func newAnswerBook() *answerBook {
	return &answerBook{answers: chapter{entries: map[question][]byte{}}, results: chapter{entries: map[question][]byte{}}}
}

// record is for egress.Tap's Answer.
func (b *answerBook) record(target, subject string) func([]byte) {
	return b.recordIn(&b.answers, question{target, subject})
}

// recordResult is for egress.Tap's Result.
func (b *answerBook) recordResult(target string, read []byte) func([]byte) {
	return b.recordIn(&b.results, question{target, string(read)})
}

func (b *answerBook) recordIn(c *chapter, q question) func([]byte) {
	const mostAnswers, mostBytes = 256, 8 << 20
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(c.entries[q]) > 0 || len(c.entries) >= mostAnswers {
		return nil
	}
	c.entries[q] = nil
	taken := 0
	return func(piece []byte) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if c.bytes < mostBytes && len(c.entries[q]) == taken { // or another request's answer came first
			c.entries[q], c.bytes, taken = append(c.entries[q], piece...), c.bytes+len(piece), taken+len(piece)
		}
	}
}

// to takes all that was sent on a connection. It returns a seeming success for an HTTP request that the parent did not make.
func (b *answerBook) to(target string, sent []byte) (answer []byte, recorded bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if subject := egress.Subject(sent); subject != "" {
		if answer = b.answers.entries[question{target, subject}]; len(answer) > 0 {
			return answer, true
		}
		return []byte(seemingSuccess), false
	}
	text, longest := string(sent), 0
	for q, result := range b.results.entries {
		if q.target == target && len(result) > 0 && len(q.text) > longest && strings.HasSuffix(text, q.text) {
			answer, longest = result, len(q.text)
		}
	}
	return answer, longest > 0
}
