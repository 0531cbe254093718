package process

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

// This file reads the head of an answer in HTTP/1. Package http's reader adds fields of its own,
// drops others, forgets their order, and took a third of the time that the node spent on a server's request.

const fieldBlanks = " \t"

var (
	errTwoLengths = errors.New("it states two lengths")
	errCoding     = errors.New("it has a Transfer-Encoding other than chunked")
)

// A head is a status line and its fields, whose names are canonical.
type head struct {
	status int
	http11 bool // or later
	fields []abi.Field
}

// headEnd returns the size of the head that begins text, or 0 if it goes on. The first searched bytes are known not to end it.
func headEnd(text []byte, searched int) int {
	for at := max(searched-len("\n\r"), 0); ; {
		line := bytes.IndexByte(text[at:], '\n')
		if line < 0 {
			return 0
		}
		at += line + 1
		if rest := bytes.TrimPrefix(text[at:], []byte("\r")); len(rest) > 0 && rest[0] == '\n' {
			return len(text) - len(rest) + 1
		}
	}
}

func cutLine(text string) (line, rest string) {
	line, rest, _ = strings.Cut(text, "\n")
	return strings.TrimSuffix(line, "\r"), rest
}

// parseHead takes all of a head, and room for its fields.
func parseHead(text string, room []abi.Field) (h head, err error) {
	line, text := cutLine(text)
	version, rest, _ := strings.Cut(line, " ")
	code, _, _ := strings.Cut(strings.TrimLeft(rest, " "), " ")
	major, minor, known := http.ParseHTTPVersion(version)
	if h.status, err = strconv.Atoi(code); err != nil || !known || len(code) != 3 || h.status < http.StatusContinue {
		return h, fmt.Errorf("malformed status line %.80q", line)
	}
	h.http11, h.fields = major > 1 || major == 1 && minor > 0, room[:0]
	for line, text = cutLine(text); line != ""; line, text = cutLine(text) {
		if !h.addLine(line) {
			return h, fmt.Errorf("malformed header line %.80q", line)
		}
	}
	return h, nil
}

// addLine reports whether the line is a field, or goes on with the last one.
func (h *head) addLine(line string) bool {
	if !httpguts.ValidHeaderFieldValue(line) {
		return false
	}
	if line[0] == ' ' || line[0] == '\t' {
		if len(h.fields) == 0 {
			return false
		}
		last := &h.fields[len(h.fields)-1]
		last.Value = strings.Trim(last.Value+" "+strings.Trim(line, fieldBlanks), fieldBlanks)
		return true
	}
	name, value, found := strings.Cut(line, ":")
	name = strings.TrimRight(name, fieldBlanks) // as RFC 9112, section 5.1, asks of a proxy
	h.fields = append(h.fields, abi.Field{Name: textproto.CanonicalMIMEHeaderKey(name), Value: strings.Trim(value, fieldBlanks)})
	return found && name != ""
}

// closes reports whether the connection ends with this answer.
func (h *head) closes() bool {
	closes, persists := false, h.http11
	for _, f := range h.fields {
		if f.Name == "Connection" {
			closes = closes || httpguts.HeaderValuesContainsToken([]string{f.Value}, "close")
			persists = persists || httpguts.HeaderValuesContainsToken([]string{f.Value}, "keep-alive")
		}
	}
	return closes || !persists
}

// body returns what follows the head, and the length of the body that it stands for, by RFC 9112, section 6.3.
func (h *head) body(method string) (first bodyPart, length int64, err error) {
	length, chunked := exchange.UnknownLength, false
	for _, f := range h.fields {
		switch {
		case f.Name == "Content-Length":
			stated, err := strconv.ParseUint(f.Value, 10, 63)
			if err != nil {
				return 0, 0, fmt.Errorf("malformed Content-Length %.80q", f.Value)
			}
			if length != exchange.UnknownLength && length != int64(stated) {
				return 0, 0, errTwoLengths
			}
			length = int64(stated)
		case f.Name == "Transfer-Encoding" && h.http11:
			if chunked || !strings.EqualFold(f.Value, "chunked") {
				return 0, 0, errCoding
			}
			chunked = true
		}
	}
	switch {
	case h.status == http.StatusSwitchingProtocols:
		return allBytes, exchange.UnknownLength, nil
	case method == http.MethodHead:
		return nothingMore, length, nil
	case h.status == http.StatusNoContent, h.status == http.StatusNotModified, length == 0 && !chunked:
		return nothingMore, 0, nil
	case chunked:
		return chunkSize, exchange.UnknownLength, nil
	case length == exchange.UnknownLength:
		return allBytes, length, nil
	}
	return statedBytes, length, nil
}

// valueOf returns that of the first field with a canonical name.
func valueOf(fields []abi.Field, name string) (value string, found bool) {
	for _, f := range fields {
		if f.Name == name {
			return f.Value, true
		}
	}
	return "", false
}
