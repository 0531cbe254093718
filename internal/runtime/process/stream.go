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
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/hop"
	"github.com/forktree/forktree/internal/sys/poll"
)

// This file carries the bodies that follow their heads.

var errWrongLength = fmt.Errorf("%w: the request's body was not as long as it had stated", runtime.ErrBadResponse)

// An upload is the rest of a request's body, under the exchange's time limits. Its failure cuts the exchange.
type upload struct {
	exchange.Body
	dog           *runtime.Watchdog
	left          int64   // or exchange.UnknownLength
	screen        *screen // may be nil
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
	case u.screen != nil && !u.screen.passes(piece):
		u.dog.Cut(errHidden)
		return nil, errHidden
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

// inBackground returns a channel that is closed once the work is done.
func inBackground(work func()) chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	return done
}

// endsWithin waits for work in the background. A nil channel stands for none.
func endsWithin(done <-chan struct{}, patience time.Duration) bool {
	if done == nil {
		return true
	}
	select {
	case <-done:
		return true
	case <-time.After(patience):
		return poll.Closed(done)
	}
}

// A download is the rest of an exchange in either protocol, once the answer's head has been passed on.
// It ends when both halves have. Its errors are those of client.exchange, or exchange.ErrClosed.
type download struct {
	from    io.Reader
	trailer func() http.Header // is valid at the end of from
	sent    <-chan struct{}    // closed once the server has all of the request, or takes no more; it may be nil
	dog     *runtime.Watchdog
	finish  func(whole bool) // lets go of the connection and the upload

	// These count once the answer has ended before the request.
	forServer, forClient time.Duration // see Watchdog.AwaitRest
	abandoned            func() bool   // whether the server has closed the connection, and not just its sending side; it may be nil

	buffer   exchange.Buffer
	fields   []abi.Field // of the trailer
	early    bool        // the answer has ended before the request
	finished sync.Once
}

// refusalPatience is how long the rest of a request that was answered with an error may stand still. Many servers never read it.
const refusalPatience = time.Second

func isRefusal(status int) bool { return status >= http.StatusBadRequest }

// begin makes the download ready to be the Body of an answer with that status.
func (d *download) begin(c client, status int) *download {
	d.forServer, d.forClient = c.timeout, c.idle
	if isRefusal(status) {
		d.forServer, d.forClient = refusalPatience, refusalPatience
	}
	d.dog.AwaitReader()
	return d
}

// awaitRequest follows an early end. No event tells of the server's close then, so it looks.
func (d *download) awaitRequest() {
	for wait := time.Millisecond; d.abandoned == nil || !d.abandoned(); wait = min(4*wait, time.Second) {
		select {
		case <-d.sent:
			return
		case <-d.dog.Done():
			return
		case <-time.After(wait):
		}
	}
}

func (d *download) Next() ([]byte, error) {
	if d.early {
		d.awaitRequest()
		return nil, d.end(io.EOF)
	}
	d.dog.Answered()
	piece, err := d.buffer.Next(d.from)
	if err == nil && d.dog.Cause() == nil {
		d.dog.AwaitReader()
		return piece, nil
	}
	if err != io.EOF {
		return nil, d.end(unanswered{fmt.Errorf("reading its response: %w", err)})
	}
	if d.fields, err = trailerOf(d.trailer()); err != nil {
		return nil, d.end(unanswered{err})
	}
	if d.early = d.sent != nil && (!poll.Closed(d.sent) || d.dog.Cause() == errHungUp); d.early {
		d.dog.AwaitRest(d.forServer, d.forClient)
		return exchange.EarlyEnd()
	}
	return nil, d.end(io.EOF)
}

// end returns why the exchange was cut, or else err.
func (d *download) end(err error) error {
	uncut := d.dog.Stop()
	d.finished.Do(func() { d.finish(uncut && err == io.EOF) })
	return cmp.Or(d.dog.Cause(), err)
}

func (d *download) Trailer() []abi.Field { return d.fields }

func (d *download) Close() {
	d.dog.Cut(exchange.ErrClosed)
	d.finished.Do(func() { d.finish(false) })
}
