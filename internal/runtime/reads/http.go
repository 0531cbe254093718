package reads

import (
	"bufio"
	"bytes"
	"io"
	"math"
	"net/http"
	"regexp"
	"sync"
)

// mostHeadBytes bounds what is held of an answer.
const mostHeadBytes = 1 << 20

var requestLine = regexp.MustCompile(`^[A-Z]+ \S+ HTTP/1\.[01]\r?\n`)

// plainHTTP reads a copy of the answers in HTTP/1.
type plainHTTP struct {
	note    func(Outcome)
	answers *io.PipeWriter
	reading sync.WaitGroup
	asked   bool // the host has said nothing since a request began

	head   sync.Mutex // guards method
	method string     // of the last request, as far as it decides whether an answer has a body
	midway bool       // an answer has begun and not ended; it belongs to read until that returns
}

func newHTTP(note func(Outcome)) *plainHTTP {
	from, to := io.Pipe()
	h := &plainHTTP{note: note, answers: to}
	h.reading.Go(func() {
		defer from.Close()
		h.read(&io.LimitedReader{R: from})
	})
	return h
}

func (h *plainHTTP) sent(data []byte) {
	if !requestLine.Match(data) {
		return
	}
	h.received(nil) // which returns once the last answer's head has been read, with its own method
	h.head.Lock()
	defer h.head.Unlock()
	method, _, _ := bytes.Cut(data, []byte(" "))
	h.asked, h.method = true, string(method)
}

func (h *plainHTTP) received(data []byte) {
	h.asked = false
	_, _ = h.answers.Write(data) // it fails once there is no more HTTP to read
}

func (h *plainHTTP) end(open Outcome) {
	h.answers.Close()
	if h.reading.Wait(); h.asked || h.midway {
		h.note(open)
	}
}

func (h *plainHTTP) read(limited *io.LimitedReader) {
	for from := bufio.NewReader(limited); ; {
		limited.N = mostHeadBytes
		if _, err := from.Peek(1); err != nil {
			return
		}
		h.midway = true
		h.head.Lock()
		request := &http.Request{Method: h.method}
		h.head.Unlock()
		answer, err := http.ReadResponse(from, request)
		if err != nil {
			return
		}
		outcome := OfStatus(answer.StatusCode)
		tunnel := answer.StatusCode == http.StatusSwitchingProtocols || request.Method == http.MethodConnect && !outcome.Failed()
		if !tunnel && answer.StatusCode < http.StatusOK {
			continue
		}
		if h.note(outcome); tunnel {
			h.midway = false
			return
		}
		limited.N = math.MaxInt64
		if _, err := io.Copy(io.Discard, answer.Body); err != nil {
			return
		}
		h.midway = false
	}
}
