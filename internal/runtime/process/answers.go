package process

import "sync"

const seemingSuccess = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}"

// An answerBook keeps a parent's first answer to each plain HTTP request, by its host, method and path. A trial
// clone that is given those goes on past a login or a reload, and no call reaches a host.
type answerBook struct {
	mu      sync.Mutex
	answers map[string][]byte
	bytes   int
}

// record is for egress.Tap's Answer.
func (b *answerBook) record(target, subject string) func([]byte) {
	const mostAnswers, mostBytes = 256, 8 << 20
	key := target + " " + subject
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.answers[key]) > 0 || len(b.answers) >= mostAnswers {
		return nil
	}
	b.answers[key] = nil
	taken := 0
	return func(piece []byte) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.bytes < mostBytes && len(b.answers[key]) == taken { // or another request's answer came first
			b.answers[key], b.bytes, taken = append(b.answers[key], piece...), b.bytes+len(piece), taken+len(piece)
		}
	}
}

// to returns a seeming success for a request that the parent did not make.
func (b *answerBook) to(target, subject string) (answer []byte, recorded bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if answer = b.answers[target+" "+subject]; len(answer) > 0 {
		return answer, true
	}
	return []byte(seemingSuccess), false
}
