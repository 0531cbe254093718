// Package exchangetest has what tests need to send and read the bodies of package exchange.
package exchangetest

import (
	"io"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

// A Pipe is a Body that a test writes to.
type Pipe struct {
	Writer *io.PipeWriter
	Fields []abi.Field // its trailer

	reader *io.PipeReader
	buffer exchange.Buffer
}

// NewPipe returns one on which nothing has been written.
func NewPipe() *Pipe {
	reader, writer := io.Pipe()
	return &Pipe{Writer: writer, reader: reader}
}

func (p *Pipe) Next() ([]byte, error) {
	piece, err := p.buffer.Next(p.reader)
	if err == io.ErrClosedPipe {
		err = exchange.ErrClosed
	}
	return piece, err
}

func (p *Pipe) Trailer() []abi.Field { return p.Fields }
func (p *Pipe) Close()               { p.reader.Close() }

// A Response is an answer, whether it is whole or not.
type Response struct {
	abi.Response // Body is what has come, and has not been read
	answer       exchange.Answer
}

// Open takes the results of an exchange.
func Open(answer exchange.Answer, err error) (*Response, error) {
	if err != nil {
		return nil, err
	}
	head, err := abi.ParseHead(answer.Head)
	return &Response{head, answer}, err
}

func (r *Response) Read(p []byte) (n int, err error) {
	if len(r.Body) == 0 && r.Whole() {
		return 0, io.EOF
	}
	if len(r.Body) == 0 {
		r.Body, err = r.answer.Body.Next()
		if exchange.IsEarlyEnd(r.Body, err) {
			return r.Read(p)
		}
	}
	n = copy(p, r.Body)
	r.Body = r.Body[n:]
	return n, err
}

// Take reads so many bytes, or fewer after an error.
func (r *Response) Take(count int) string {
	text := make([]byte, count)
	n, _ := io.ReadFull(r, text)
	return string(text[:n])
}

// Rest reads to the end, and closes the answer.
func (r *Response) Rest() (string, error) {
	defer r.Close()
	text, err := io.ReadAll(r)
	return string(text), err
}

// Whole reports whether all of the answer was in its head.
func (r *Response) Whole() bool { return r.answer.Body == nil }

// Trailer is valid once all has been read.
func (r *Response) Trailer() []abi.Field {
	if r.Whole() {
		return r.answer.Trailer
	}
	return r.answer.Body.Trailer()
}

// Close leaves the answer.
func (r *Response) Close() {
	if !r.Whole() {
		r.answer.Body.Close()
	}
}
