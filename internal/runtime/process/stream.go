package process

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/hop"
)

// This file carries the bodies that follow their heads.

var errWrongLength = fmt.Errorf("%w: the request's body was not as long as it had stated", runtime.ErrBadResponse)

// An upload is the rest of a request's body, under the exchange's time limits. Its failure cuts the exchange.
type upload struct {
	exchange.Body
	dog           *runtime.Watchdog
	left          int64 // or exchange.UnknownLength
	ended, closed atomic.Bool
}

// newUpload takes a request, and how much of its body is in its head.
func newUpload(request exchange.Request, inHead int, dog *runtime.Watchdog) *upload {
	u := &upload{Body: request.Body, dog: dog, left: exchange.UnknownLength}
	if request.Length != exchange.UnknownLength && request.Upgrade == "" {
		u.left = max(request.Length-int64(inHead), 0)
	}
	return u
}

func (u *upload) Next() ([]byte, error) {
	u.dog.AwaitClient()
	piece, err := u.Body.Next()
	switch stated := u.left != exchange.UnknownLength; {
	case u.closed.Load(): // the answer may go on
		return nil, exchange.ErrClosed
	case err != nil && err != io.EOF:
		u.dog.Cut(errHungUp)
		return nil, errHungUp
	case stated && (int64(len(piece)) > u.left || err == io.EOF && u.left > 0):
		u.dog.Cut(errWrongLength)
		return nil, errWrongLength
	case stated:
		u.left -= int64(len(piece))
	}
	u.ended.Store(err == io.EOF)
	u.dog.AwaitFunction()
	return piece, err
}

func (u *upload) Close() {
	u.closed.Store(true)
	u.Body.Close()
}

// copyTo reports whether it has written all of the body.
func (u *upload) copyTo(write func([]byte) (int, error)) bool {
	for {
		piece, err := u.Next()
		if err != nil {
			return err == io.EOF
		}
		if _, err := write(piece); err != nil {
			return false
		}
	}
}

var chunkBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// copyChunksTo writes the last chunk only after a body that is whole.
func (u *upload) copyChunksTo(conn io.Writer) {
	whole := u.copyTo(func(piece []byte) (int, error) {
		buffer := chunkBuffers.Get().(*bytes.Buffer)
		defer chunkBuffers.Put(buffer)
		buffer.Grow(len(piece) + addedBytes)
		return conn.Write(appendChunk(buffer.AvailableBuffer(), piece))
	})
	if !whole {
		return
	}
	last := []byte("0\r\n")
	for _, f := range u.Trailer() {
		if fitsOnALine(f) && !hop.Is(f.Name) {
			last = appendField(last, f.Name, f.Value)
		}
	}
	_, _ = conn.Write(append(last, "\r\n"...)) // the answer says how it went
}

// appendChunk appends nothing for no data, since an empty chunk is the last.
func appendChunk(dst, data []byte) []byte {
	if len(data) == 0 {
		return dst
	}
	return append(append(fmt.Appendf(dst, "%x\r\n", len(data)), data...), "\r\n"...)
}

func appendField(dst []byte, name, value string) []byte {
	return append(append(append(append(dst, name...), ": "...), value...), "\r\n"...)
}

func fitsOnALine(f abi.Field) bool {
	return !strings.ContainsAny(f.Name, ": \t\r\n") && !strings.ContainsAny(f.Value, "\r\n")
}

// A download is the rest of an answer's body. Its errors are those of client.exchange, or exchange.ErrClosed.
type download struct {
	from    io.Reader
	trailer *http.Header // is filled in by the end of from
	dog     *runtime.Watchdog
	finish  func(whole bool) // lets go of the connection and the upload

	buffer   exchange.Buffer
	finished sync.Once
}

func (d *download) Next() ([]byte, error) {
	piece, err := d.buffer.Next(d.from)
	if err == nil && d.dog.Cause() == nil {
		d.dog.Answered()
		return piece, nil
	}
	uncut := d.dog.Stop()
	d.finished.Do(func() { d.finish(uncut && err == io.EOF) })
	if err != io.EOF {
		err = unanswered{fmt.Errorf("reading its response: %w", err)}
	}
	return nil, cmp.Or(d.dog.Cause(), err)
}

func (d *download) Trailer() []abi.Field { return trailerOf(*d.trailer) }

func (d *download) Close() {
	d.dog.Cut(exchange.ErrClosed)
	d.finished.Do(func() { d.finish(false) })
}
