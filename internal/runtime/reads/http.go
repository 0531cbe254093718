package reads

import (
	"bufio"
	"bytes"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"sync"
)

// mostHeadBytes bounds what is held of an answer.
const mostHeadBytes = 1 << 20

var requestLine = regexp.MustCompile(`^[A-Z]+ \S+ HTTP/1\.[01]\r?\n`)

// plainHTTP reads a copy of the answers in HTTP/1.
type plainHTTP struct {
	of      *Conversation
	answers *io.PipeWriter
	reading sync.WaitGroup
	asked   bool // the host has said nothing since a request began

	head   sync.Mutex // guards method
	method string     // of the last request, as far as it decides whether an answer has a body

	// These belong to read until that returns.
	midway bool           // an answer has begun and not ended
	tunnel *http.Response // the answer with which another protocol began
	rest   []byte         // what has been read of that
}

func newHTTP(of *Conversation) *plainHTTP {
	from, to := io.Pipe()
	h := &plainHTTP{of: of, answers: to}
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
	h.head.Lock()
	defer h.head.Unlock()
	method, _, _ := bytes.Cut(data, []byte(" "))
	h.asked, h.method = true, string(method)
}

func (h *plainHTTP) received(data []byte) {
	h.asked = false
	n, _ := h.answers.Write(data)
	// This returns once those bytes have been dealt with, and fails if there is no more HTTP/1 to read.
	if _, err := h.answers.Write(nil); err == nil {
		return
	}
	if h.reading.Wait(); h.tunnel == nil {
		return
	}
	if h.of.protocol = nil; h.tunnel.Header.Get("Upgrade") == "h2c" {
		upgraded := newHTTP2(h.of)
		h.of.protocol, upgraded.open[1] = upgraded, true // the request that asked for it
	}
	if rest := slices.Concat(h.rest, data[n:]); len(rest) > 0 {
		h.of.receive(rest)
	}
}

func (h *plainHTTP) end(open Outcome) {
	h.answers.Close()
	if h.reading.Wait(); h.asked || h.midway {
		h.of.note(open)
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
		if h.of.note(outcome); tunnel {
			h.midway, h.tunnel = false, answer
			h.rest, _ = from.Peek(from.Buffered())
			return
		}
		limited.N = math.MaxInt64
		if _, err := io.Copy(io.Discard, answer.Body); err != nil {
			return
		}
		h.midway = false
	}
}
