package egress

import (
	"bytes"
	"strconv"
	"strings"
)

// maxLineBytes is how much is kept of a line, or of a Redis value.
const maxLineBytes = 256

// A framer splits a stream into lines, and runs of bytes whose length a line gave.
type framer struct {
	line []byte
	skip int64 // bytes of a run that are still to come
}

// next takes the start of data. whole means that this completed a run, or the line that it returns.
func (f *framer) next(data []byte) (taken int, line string, whole bool) {
	if f.skip > 0 {
		taken = int(min(f.skip, int64(len(data))))
		f.skip -= int64(taken)
		return taken, "", f.skip == 0
	}
	part, rest, whole := bytes.Cut(data, []byte("\n"))
	if f.line = appendBounded(f.line, part); whole {
		line, f.line = strings.TrimSpace(string(f.line)), f.line[:0]
	}
	return len(data) - len(rest), line, whole
}

func appendBounded(to, data []byte) []byte {
	return append(to, data[:min(len(data), maxLineBytes-len(to))]...)
}

// An httpAnswer follows one HTTP/1 response to its end.
type httpAnswer struct {
	framer
	subject string // of its request
	stage   stage
	status  string
	length  int64 // of the body, if sized

	sized, chunked, events bool
}

type stage int

const (
	finished stage = iota
	inHeader
	inBody
	inChunks
	untilClosed
)

// read reports whether data completed the final header.
func (a *httpAnswer) read(data []byte) (headed bool) {
	for len(data) > 0 && a.stage != finished && a.stage != untilClosed {
		taken, line, whole := a.next(data)
		switch data = data[taken:]; {
		case !whole:
		case a.stage == inBody:
			a.stage = finished
		case a.stage == inChunks && line != "":
			size, _, _ := strings.Cut(line, ";")
			if a.skip, _ = strconv.ParseInt(strings.TrimSpace(size), 16, 64); a.skip <= 0 {
				a.stage = finished
			}
		case a.stage == inHeader:
			a.headerLine(strings.ToLower(line))
			headed = a.stage != inHeader
		}
	}
	return headed
}

func (a *httpAnswer) headerLine(line string) {
	name, value, _ := strings.Cut(line, ":")
	switch value = strings.TrimSpace(value); {
	case a.status == "":
		if found := httpStatus.FindStringSubmatch(line); found != nil {
			a.status = found[1]
		} else {
			a.stage = finished
		}
	case name == "content-length":
		a.length, _ = strconv.ParseInt(value, 10, 64)
		a.sized = true
	case name == "transfer-encoding":
		a.chunked = strings.HasSuffix(value, "chunked")
	case name == "content-type":
		a.events = strings.HasPrefix(value, "text/event-stream")
	case line != "":
	case a.status[0] == '1' && a.status != "101":
		*a = httpAnswer{subject: a.subject, stage: inHeader}
	case a.events, a.status == "101", a.status == "204", a.status == "304", strings.HasPrefix(a.subject, "HEAD "), strings.HasPrefix(a.subject, "CONNECT "):
		a.stage = finished
	case a.chunked:
		a.stage = inChunks
	case !a.sized:
		a.stage = untilClosed
	case a.length > 0:
		a.stage, a.skip = inBody, a.length
	default:
		a.stage = finished
	}
}

// partial reports whether the body has a stated end that has not come.
func (a *httpAnswer) partial() bool { return a.stage == inBody || a.stage == inChunks }

// empty reports whether an answer has come whole, and has no body.
func (a *httpAnswer) empty() bool {
	return a.status != "" && a.stage == finished && a.length == 0 && !a.chunked && !a.events
}
