package gateway

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/poll"
)

var pieceBuffers = sync.Pool{New: func() any { return new([exchange.PieceBytes]byte) }}

var errLateTrailer = errors.New("a trailer came that the server cannot be sent")

// An upload is the exchange.Body of a client's request, or what it sends after a switch of protocols.
type upload struct {
	x            *Exchange
	from         sender
	switched     bool
	endsAtLength bool          // its server is told a length in HTTP/1.1, after which no trailer can follow
	pending      chan arrival  // from a read that nextBy gave up on
	queued       *hangUp       // nil once the function has begun to read
	ended        chan struct{} // closed once err is set

	reading sync.Mutex // held during a read, which alone uses the fields below
	in      io.Reader
	left    int64 // or exchange.UnknownLength
	allowed int64 // how much more the manifest allows
	lent    *[exchange.PieceBytes]byte
	trailer []abi.Field

	mu       sync.Mutex // guards the fields below, and the connection's read deadline
	err      error
	patience time.Duration // how far it may be behind; with 0 the deadline is left as it is
	behind   time.Duration // a sender that keeps to slowestUpload
}

type arrival struct {
	piece []byte
	err   error
}

func (x *Exchange) newUpload(from sender, limit int64) *upload {
	u := &upload{x: x, from: from, in: x.in, left: x.length, allowed: limit, ended: make(chan struct{})}
	if x.chunked() {
		u.in = &chunkReader{in: x.in}
	}
	return u
}

func (u *upload) Next() ([]byte, error) {
	if u.queued != nil && !poll.Closed(u.ended) { // the connection may by then have a further request
		u.queued.setQueued(false)
	}
	u.queued = nil
	if u.pending == nil {
		return u.read()
	}
	return u.nextBy(nil)
}

// nextBy is Next, but returns neither a piece nor an error if the time comes first.
func (u *upload) nextBy(timeUp <-chan time.Time) ([]byte, error) {
	if u.pending == nil {
		pending := make(chan arrival, 1)
		u.pending = pending
		go func() {
			piece, err := u.read()
			pending <- arrival{piece, err}
		}()
	}
	select {
	case a := <-u.pending:
		u.pending = nil
		return a.piece, a.err
	case <-timeUp:
		return nil, nil
	}
}

func (u *upload) read() (piece []byte, err error) {
	u.reading.Lock()
	defer u.reading.Unlock()
	for len(piece) == 0 {
		if u.lent != nil {
			pieceBuffers.Put(u.lent)
			u.lent = nil
		}
		if err := u.renewDeadline(); err != nil {
			return nil, err
		}
		began := time.Now()
		piece, err = u.receive()
		u.notePace(time.Since(began), len(piece))
		if err != nil && u.end(err) && err == io.EOF && !u.switched {
			u.x.hangUp.beginRequest(u.x.in)
		}
	}
	return piece, nil
}

// receive may return a last piece together with io.EOF. It takes no buffer until there is something to read.
func (u *upload) receive() ([]byte, error) {
	if u.switched {
		u.x.hangUp.endRequest()
	}
	stated := u.left != exchange.UnknownLength
	if _, err := u.x.in.Peek(1); err == io.EOF && (stated || u.x.chunked()) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, u.atEnd(err)
	}
	u.lent = pieceBuffers.Get().(*[exchange.PieceBytes]byte)
	room := u.lent[:]
	if stated {
		room = room[:min(int64(len(room)), u.left)]
	}
	n, err := u.in.Read(room)
	if err == nil && n > newBuffer/2 && !u.x.moreArrived() {
		n, err = u.topUp(room, n)
	}
	u.allowed -= int64(n)
	if stated {
		u.left -= int64(n)
	}
	switch {
	case u.allowed < 0:
		return nil, exchange.ErrTooLarge
	case stated && u.left == 0:
		if err := u.atEnd(io.EOF); err != io.EOF { // with its last bytes, the server would take it for whole
			return nil, err
		}
		return room[:n], io.EOF
	case stated && err == io.EOF:
		return nil, io.ErrUnexpectedEOF
	}
	return room[:n], u.atEnd(err)
}

// topUp adds to a piece whatever more has arrived, and never waits. The exchange's own buffer would make every piece small.
func (u *upload) topUp(room []byte, n int) (_ int, err error) {
	if chunks, ok := u.in.(*chunkReader); ok {
		room = room[:n+int(min(int64(len(room)-n), chunks.left))]
		defer func(before int) { chunks.left -= int64(n - before) }(n)
	}
	u.x.account.hurried = true
	defer func() { u.x.account.hurried = false }()
	for n < len(room) && err == nil {
		var more int
		more, err = u.x.conn.Read(room[n:])
		n += more
	}
	if err == io.EOF || errors.Is(err, os.ErrDeadlineExceeded) { // the next read finds either again
		err = nil
	}
	return n, err
}

// atEnd reads the trailer if err is the body's clean end.
func (u *upload) atEnd(err error) error {
	if err != io.EOF || u.switched {
		return err
	}
	trailer, err := u.x.readTrailer()
	if err != nil {
		return err
	}
	u.trailer = slices.DeleteFunc(trailer, u.from.mayNotTrail)
	if len(u.trailer) > 0 && u.endsAtLength {
		return errLateTrailer
	}
	return io.EOF
}

func (u *upload) Trailer() []abi.Field { return u.trailer }

// Buffered is the most that HTTP/2 takes in ahead.
func (u *upload) Buffered() int {
	if u.x.h2 == nil {
		return 0
	}
	return h2Window
}

// setPatience applies to a read in progress too.
func (u *upload) setPatience(patience time.Duration) {
	u.mu.Lock()
	u.patience, u.behind = patience, min(u.behind, patience/2)
	u.mu.Unlock()
	_ = u.renewDeadline() // the next read reports it
}

func (u *upload) notePace(waited time.Duration, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.behind = max(0, u.behind+waited-time.Duration(bytes)*time.Second/slowestUpload)
}

func (u *upload) renewDeadline() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.err == nil && u.patience > 0 {
		return u.x.conn.SetReadDeadline(time.Now().Add(u.patience - u.behind))
	}
	return u.err
}

// end reports whether this is what ended the body.
func (u *upload) end(err error) (first bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.err != nil {
		return false
	}
	u.err = err
	close(u.ended)
	if err == exchange.ErrClosed {
		_ = u.x.conn.SetReadDeadline(time.Now()) // if this fails, so does the read
	}
	return true
}

func (u *upload) Close() { u.end(exchange.ErrClosed) }

// finish gives the connection back to its own goroutine, and returns what ended the body.
func (u *upload) finish() error {
	u.Close()
	u.reading.Lock()
	defer u.reading.Unlock()
	return u.err
}

// problemOfBody is what a client is told whose body ended in that error, or nil if that is not its fault.
func problemOfBody(err error) *problem {
	switch {
	case err == nil, err == io.EOF, err == exchange.ErrClosed:
		return nil
	case err == exchange.ErrTooLarge:
		return tooLarge
	case err == errLateTrailer:
		return hasTrailers
	case errors.Is(err, os.ErrDeadlineExceeded):
		return tooSlow
	}
	return malformed
}

// isWhole reports whether there is an upload, and all of it has been read.
func (u *upload) isWhole() bool {
	if u == nil {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.err == io.EOF
}
