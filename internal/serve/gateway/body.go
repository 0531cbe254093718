package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
	"os"
	"sync"

	"golang.org/x/net/http/httpguts"
)

const (
	// Room for a body is made as it arrives, since announcing one costs a client
	// nothing. The steps are steep, so that little is copied, and less so where
	// the end is unknown, so that little is wasted.
	firstBodyRoom, bodyGrowth, chunkedGrowth = 2 << 10, 16, 4
	// Up to keptLargeBuffer, a request's buffer is kept for the next large request.
	keptLargeBuffer = 2 << 20
)

// largeBuffers spares the heap the requests that an overloaded node refuses.
var largeBuffers sync.Pool // of *[]byte

// readBody appends the body, of at most limit bytes, to x.encoded.
func (x *Exchange) readBody(limit int) *problem {
	if !x.bodyUnread {
		return nil
	}
	body, most, growth := io.Reader(x.in), x.request.Header.ContentLength(), bodyGrowth
	if x.chunked() {
		if len(x.request.Header.PeekTrailerKeys()) > 0 {
			return hasTrailers
		}
		body, most, growth = httputil.NewChunkedReader(x.in), limit+1, chunkedGrowth
	} else if most > limit {
		return tooLarge
	}
	if !x.chunked() && most > smallRequest {
		x.account.beginTransfer(0, sendingCredit)
	}
	if x.request.MayContinue() {
		io.WriteString(x.conn, "HTTP/1.1 100 Continue\r\n\r\n") // if this fails, so does the read
	}
	var err error
	for start, got := len(x.encoded), 0; got < most && err == nil; got = len(x.encoded) - start {
		if len(x.encoded) == cap(x.encoded) && !x.grow(start+min(most, max(firstBodyRoom, got*growth)), start+most) {
			return x.refusal()
		}
		var n int
		n, err = body.Read(x.encoded[len(x.encoded):min(cap(x.encoded), start+most)])
		if x.encoded = x.encoded[:len(x.encoded)+n]; got+n > limit {
			return tooLarge
		} else if got+n == most {
			err = nil // TLS may give its end with the last bytes
		}
	}
	if err == io.EOF && x.chunked() {
		err = x.skipTrailer()
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return tooSlow
	case err != nil:
		return malformed
	}
	x.bodyUnread = false
	return nil
}

// grow makes x.encoded hold at least that many bytes, if the budget allows. It will need no more than most.
func (x *Exchange) grow(least, most int) bool {
	if x.chunked() && least > smallRequest && cap(x.encoded) <= smallRequest {
		x.account.beginTransfer(sendingCredit, sendingCredit)
	}
	var larger []byte
	if least > keptBuffer {
		if spare, ok := largeBuffers.Get().(*[]byte); ok && cap(*spare) >= least && cap(*spare) <= 2*most {
			larger = (*spare)[:0]
		}
	}
	if !x.hold(max(least, cap(larger)) - cap(x.encoded)) {
		x.hold(0)
		return false
	}
	if larger == nil {
		larger = make([]byte, 0, least)
	}
	x.account.budget.discard(int64(cap(x.encoded)))
	x.encoded = append(larger, x.encoded...)
	return true
}

// dropEncoded pools a large buffer only while there is room, as the budget does not count the pool.
func (x *Exchange) dropEncoded() {
	buffer, budget := x.encoded, x.account.budget
	if x.encoded = nil; cap(buffer) <= keptLargeBuffer && !budget.tight() {
		largeBuffers.Put(&buffer)
	} else {
		budget.discard(int64(cap(buffer)))
	}
}

// skipTrailer drops the fields that follow the last chunk.
func (x *Exchange) skipTrailer() error {
	for size := 0; size < maxHeaderBytes; {
		line, err := x.in.ReadSlice('\n')
		if err != nil || string(line) == "\r\n" {
			return err
		}
		name, _, _ := bytes.Cut(line, []byte(":"))
		if size += len(line); !bytes.HasSuffix(line, []byte("\r\n")) || !httpguts.ValidHeaderFieldName(string(name)) {
			break
		}
	}
	return errDoubtful
}
