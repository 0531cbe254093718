package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"sync"

	"github.com/forktree/forktree/internal/runtime/exchange"
)

const (
	maxHeaderBytes = 32 << 10
	// parsedFieldBytes is what the parser keeps for a field, beside its text.
	parsedFieldBytes = 128
)

// longReaders are for the few headers that do not fit in an exchange's own buffer.
var longReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHeaderBytes) }}

var errNoRoom = errors.New("the budget has no room")

// awaitHeader returns the next header once it is all in the buffer. The parser
// would keep much more than its text for a header that never ends.
func (x *Exchange) awaitHeader() ([]byte, error) {
	for seen := 0; ; {
		if seen == x.in.Size() && x.in == x.short {
			if !x.reserve(smallRequest) { // with what the parser will make of it
				return nil, errNoRoom
			}
			x.in = longReaders.Get().(*bufio.Reader)
			x.in.Reset(x.short)
			x.hold(0)
		}
		if _, err := x.in.Peek(seen + 1); err != nil {
			return nil, err
		}
		text, _ := x.in.Peek(x.in.Buffered())
		start := len(text) - len(bytes.TrimLeft(text, "\r\n"))
		if start < len(text) && text[start] < ' ' { // as when a client speaks TLS
			return nil, errDoubtful
		}
		for at := max(start, seen-2); ; {
			next := bytes.IndexByte(text[at:], '\n')
			if next < 0 {
				break
			}
			if at += next + 1; bytes.HasPrefix(text[at:], []byte("\r\n")) || bytes.HasPrefix(text[at:], []byte("\n")) {
				return text[:at], nil
			}
		}
		seen = len(text)
	}
}

// dropLongReader is like dropEncoded. Otherwise a crowd that leaves at once would leave its buffers, on top of which the next could fill the budget.
func (x *Exchange) dropLongReader() {
	if budget := x.account.budget; !budget.tight() {
		x.in.Reset(nil)
		longReaders.Put(x.in)
	} else if !x.account.wasShed() { // or it has been counted
		budget.discard(smallRequest)
	}
}

func (x *Exchange) parseHeader() error {
	x.request.Reset()
	text, err := x.awaitHeader()
	if err != nil {
		return err
	}
	if string(text) == h2Preface {
		return errHTTP2
	}
	// The parser keeps the text both whole and in pieces.
	x.parsed = max(x.parsed, 2*len(text)+parsedFieldBytes*bytes.Count(text, []byte("\n")))
	if !x.hold(0) && x.parsed > smallRequest {
		return errNoRoom
	}
	return x.request.Header.Read(x.in)
}

// readHeader begins the next request. One that cannot be read is still due an
// answer, unless the client has gone or stalled.
func (x *Exchange) readHeader() error {
	header := &x.request.Header
	x.account.awaitClient(readTimeout)
	err := x.parseHeader()
	x.length = int64(header.ContentLength())
	if x.length < exchange.UnknownLength { // the parser's word for a request that states no body
		x.length = 0
	}
	if err == nil && x.endsInDoubt() {
		err = errDoubtful
	}
	isConnect := err == nil && bytes.EqualFold(header.Method(), []byte("CONNECT"))
	if err == nil && !isConnect {
		x.uri, x.host, err = parseTarget(string(header.RequestURI()), string(header.Host()))
	}
	x.unreadable, x.answering, x.answered = nil, false, false
	x.head, x.last = header.IsHead(), err != nil || header.ConnectionClose() || !header.IsHTTP11()
	x.bodyUnread = x.length != 0
	switch {
	case isConnect:
		// A balancer takes any 2xx for the start of a tunnel, and then passes its client's bytes on unread.
		x.unreadable, x.last = noTunnel, true
	case err == nil && x.unnamed && !isHealthCheck(x.uri):
		x.unreadable, x.last = noProxyHeader, true
	case err == nil:
	case err == errNoRoom:
		x.unreadable = x.refusal()
	case err == bufio.ErrBufferFull && x.targetFillsBuffer():
		x.unreadable = targetTooLong
	case err == bufio.ErrBufferFull:
		x.unreadable = tooManyHeaders
	default:
		x.unreadable = malformed
	}
	return err
}

// targetFillsBuffer reports whether most of a header that is too long is its first line.
func (x *Exchange) targetFillsBuffer() bool {
	text, _ := x.in.Peek(x.in.Buffered())
	line, _, _ := bytes.Cut(bytes.TrimLeft(text, "\r\n"), []byte("\n"))
	return len(line) > len(text)/2
}

var errDoubtful = errors.New("the end of the request is in doubt")

// endsInDoubt catches what the parser lets by, though a proxy in front may see
// the request end elsewhere: a line that ends in a bare LF, and a transfer
// coding other than chunked.
func (x *Exchange) endsInDoubt() bool {
	const coding = "Transfer-Encoding:"
	for line := range bytes.Lines(x.request.Header.RawHeaders()) {
		if !bytes.HasSuffix(line, []byte("\r\n")) ||
			len(line) > len(coding) && bytes.EqualFold(line[:len(coding)], []byte(coding)) && !x.chunked() {
			return true
		}
	}
	return false
}
