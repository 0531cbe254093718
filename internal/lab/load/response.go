package load

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

// maxResponseBytes is far above any checkout's answer.
const maxResponseBytes = 1 << 20

// A response is the little that the generator needs of a response.
// Its slices point into the bytes it was parsed from.
type response struct {
	status                        int
	requestID, instance, snapshot []byte
	repeatedHeader                bool
	contentType, retryAfter       []byte
	setCookie                     [][]byte
	waiting                       bool // it is the waiting room's
	body                          []byte
	size                          int  // on the wire
	closes                        bool // the connection cannot carry another

	contentLength int // -1 if not given
	chunked       bool
}

var (
	errIncomplete = errors.New("the response is incomplete")
	crlf          = []byte("\r\n")
)

// parseResponse reads the response at the start of data, or returns
// errIncomplete. ended says that the peer has closed the connection in good
// order, which ends a body that has no stated length.
func parseResponse(data []byte, ended bool) (response, error) {
	var r response
	var err error
	rest := data
	for err == nil && r.status < 200 { // pass over informational responses
		r = response{contentLength: -1}
		rest, err = r.parseHead(rest)
	}
	if err == nil {
		rest, err = r.parseBody(rest, ended)
	}
	if err == errIncomplete && len(data) > maxResponseBytes {
		err = fmt.Errorf("the response is over %d bytes", maxResponseBytes)
	}
	r.size = len(data) - len(rest)
	return r, err
}

func (r *response) parseHead(data []byte) (rest []byte, err error) {
	const version = "HTTP/1."
	if n := min(len(data), len(version)); string(data[:n]) != version[:n] {
		return nil, fmt.Errorf("no status line in %.40q", data)
	}
	line, rest, err := cutLine(data)
	if err != nil {
		return nil, err
	}
	if len(line) >= 12 && line[8] == ' ' && (len(line) == 12 || line[12] == ' ') {
		r.status, _ = parseCount(line[9:12], 10)
	}
	if r.status < 100 {
		return nil, fmt.Errorf("no status in %.40q", line)
	}
	r.closes = line[7] != '1'
	for {
		if line, rest, err = cutLine(rest); err != nil {
			return nil, err
		}
		if len(line) == 0 {
			return rest, nil
		}
		if err := r.parseField(line); err != nil {
			return nil, err
		}
	}
}

func (r *response) parseField(line []byte) error {
	name, value, ok := bytes.Cut(line, []byte(":"))
	if !ok || len(name) == 0 || name[0] == ' ' || name[0] == '\t' {
		return fmt.Errorf("bad header line %.40q", line)
	}
	return r.takeField(name, bytes.TrimSpace(value))
}

func (r *response) takeField(name, value []byte) error {
	is := func(want string) bool { return len(name) == len(want) && bytes.EqualFold(name, []byte(want)) }
	once := func(field *[]byte) {
		r.repeatedHeader = r.repeatedHeader || *field != nil
		*field = value
	}
	switch {
	case is("Content-Length"):
		length, ok := parseCount(value, 10)
		if !ok || r.contentLength >= 0 && r.contentLength != length {
			return fmt.Errorf("bad Content-Length %.40q", value)
		}
		r.contentLength = length
	case is("Transfer-Encoding"):
		if r.chunked = bytes.EqualFold(value, []byte("chunked")); !r.chunked {
			return fmt.Errorf("unknown Transfer-Encoding %.40q", value)
		}
	case is("Connection"):
		r.closes = r.closes || bytes.EqualFold(value, []byte("close"))
	case is("Content-Type"):
		r.contentType = value
	case is("Retry-After"):
		r.retryAfter = value
	case is("Set-Cookie"):
		r.setCookie = append(r.setCookie, value)
	case is("Forktree-Room"):
		r.waiting = string(value) == "waiting"
	case is("Forktree-Request-Id"):
		once(&r.requestID)
	case is("Forktree-Instance"):
		once(&r.instance)
	case is("Forktree-Snapshot"):
		once(&r.snapshot)
	}
	return nil
}

func (r *response) parseBody(data []byte, ended bool) (rest []byte, err error) {
	switch {
	case r.status == 204 || r.status == 304:
		return data, nil
	case r.chunked:
		return r.parseChunks(data)
	case r.contentLength < 0 && ended:
		r.body, r.closes = data, true
		return nil, nil
	case r.contentLength < 0 || len(data) < r.contentLength:
		return nil, errIncomplete
	}
	r.body = data[:r.contentLength]
	return data[r.contentLength:], nil
}

func (r *response) parseChunks(data []byte) (rest []byte, err error) {
	for last := false; ; {
		line, rest, err := cutLine(data)
		switch {
		case err != nil:
			return nil, err
		case last && len(line) == 0:
			return rest, nil
		case last: // a trailer
			data = rest
			continue
		}
		digits, _, _ := bytes.Cut(line, []byte(";"))
		size, ok := parseCount(digits, 16)
		switch {
		case !ok:
			return nil, fmt.Errorf("bad chunk size %.40q", line)
		case size == 0:
			last, data = true, rest
		case len(rest) < size+len(crlf):
			return nil, errIncomplete
		case !bytes.HasPrefix(rest[size:], crlf):
			return nil, errors.New("a chunk is longer than it says")
		default:
			r.body, data = append(r.body, rest[:size]...), rest[size+len(crlf):]
		}
	}
}

// cutLine refuses a bare line feed, which clients disagree about.
func cutLine(data []byte) (line, rest []byte, err error) {
	line, rest, whole := bytes.Cut(data, []byte("\n"))
	if !whole {
		return nil, nil, errIncomplete
	}
	if line, whole = bytes.CutSuffix(line, []byte("\r")); !whole {
		return nil, nil, fmt.Errorf("no carriage return after %.40q", line)
	}
	return line, rest, nil
}

// parseCount reads digits with no sign. It returns 0 with false.
func parseCount(digits []byte, base int) (int, bool) {
	n, err := strconv.ParseUint(string(digits), base, 30)
	if err != nil {
		return 0, false
	}
	return int(n), true
}
