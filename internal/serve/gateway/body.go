package gateway

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

const (
	// Room for a body is made as it arrives, since announcing one costs a client
	// nothing. The steps are steep, so that little is copied, and less so where
	// the end is unknown, so that little is wasted.
	firstBodyRoom, bodyGrowth, chunkedGrowth = 2 << 10, 16, 4
	// Up to keptLargeBuffer, a request's buffer is kept for the next large request.
	keptLargeBuffer = 2 << 20
	// maxTrailerBytes is so little that the budget need not count it.
	maxTrailerBytes = 8 << 10
)

// largeBuffers spares the heap the requests that an overloaded node refuses.
var largeBuffers sync.Pool // of *[]byte

// readBody appends the body, of at most limit bytes, to x.encoded, and sets x.trailer.
func (x *Exchange) readBody(limit int) *problem {
	x.trailer = nil
	if !x.bodyUnread {
		return nil
	}
	if x.length > int64(limit) {
		return tooLarge
	}
	body, most, growth := io.Reader(x.in), int(x.length), bodyGrowth
	if x.length == exchange.UnknownLength {
		if x.announcesTrailer() {
			return hasTrailers
		}
		most, growth = limit+1, chunkedGrowth
	}
	if x.chunked() {
		body = &chunkReader{in: x.in}
	}
	x.inviteBody()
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
	if err == nil || err == io.EOF && x.length == exchange.UnknownLength {
		x.trailer, err = x.readTrailer()
	} else if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	x.bodyUnread = err != nil
	return problemOfBody(err)
}

// skipArrivedBody drops a body that nobody wants if it is all in the buffer, so that the connection can go on.
func (x *Exchange) skipArrivedBody() {
	if x.inHTTP1() && x.length > 0 && x.length <= int64(x.in.Buffered()) {
		_, _ = x.in.Discard(int(x.length)) // which need not read
		x.bodyUnread = false
	}
}

// inviteBody comes before the first read of a body.
func (x *Exchange) inviteBody() {
	x.account.beginBody()
	if x.length > smallRequest {
		x.account.beginTransfer(0, sendingCredit)
	}
	if x.request.MayContinue() || x.h2 != nil && slices.ContainsFunc(x.h2.fields, isExpectation) {
		_ = x.sendInterim(http.StatusContinue, nil) // if this fails, so does the read
	}
}

func (x *Exchange) announcesTrailer() bool {
	if x.h2 != nil {
		return len(x.h2.announced) > 0
	}
	return len(x.request.Header.PeekTrailerKeys()) > 0
}

// trailerNames returns those that the request announces, and that are passed on.
func (x *Exchange) trailerNames(from sender) (names []string) {
	if x.length != exchange.UnknownLength {
		return nil
	}
	if x.h2 != nil {
		names = slices.Clone(x.h2.announced)
	} else {
		for _, name := range x.request.Header.PeekTrailerKeys() {
			names = append(names, string(name))
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return from.mayNotTrail(abi.Field{Name: name}) })
}

func (s sender) mayNotTrail(f abi.Field) bool { return !mayTrail(f) || !s.maySend([]byte(f.Name)) }

// grow makes x.encoded hold at least that many bytes, if the budget allows. It will need no more than most.
func (x *Exchange) grow(least, most int) bool {
	if x.length == exchange.UnknownLength && least > smallRequest && cap(x.encoded) <= smallRequest {
		x.account.beginTransfer(sendingCredit, sendingCredit)
	}
	var larger []byte
	if least > keptBuffer {
		if spare, ok := largeBuffers.Get().(*[]byte); ok && cap(*spare) >= least && cap(*spare) <= 2*most {
			larger = (*spare)[:0]
		}
	}
	if !x.reserve(max(least, cap(larger)) - cap(x.encoded)) {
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

// readTrailer returns the fields that follow a body. In HTTP/2 it waits for the request's end, which a stated length does not mark.
func (x *Exchange) readTrailer() (fields []abi.Field, err error) {
	if x.h2 != nil {
		if _, err := x.in.Peek(1); err != io.EOF {
			return nil, cmp.Or(err, errDoubtful)
		}
		return x.h2.trailerIn, nil
	}
	if !x.chunked() {
		return nil, nil
	}
	for size := 0; size < maxTrailerBytes; {
		line, err := x.in.ReadSlice('\n')
		if err == io.EOF {
			return nil, io.ErrUnexpectedEOF
		}
		if err != nil || string(line) == "\r\n" {
			return fields, err
		}
		name, value, _ := strings.Cut(string(line), ":")
		if !strings.HasSuffix(value, "\r\n") || !httpguts.ValidHeaderFieldName(name) {
			break
		}
		fields = append(fields, abi.Field{Name: name, Value: strings.TrimSpace(value)})
		size += len(line) + parsedFieldBytes
	}
	return nil, errDoubtful
}
