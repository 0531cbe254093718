package process

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/textproto"

	"github.com/forktree/forktree/internal/sys/hop"
)

// A headerTap bounds a response's header, and keeps its text. Package http drops
// a Connection field that says "close", whatever else it names.
type headerTap struct {
	io.LimitedReader
	text []byte
	done bool
}

func (t *headerTap) Read(p []byte) (int, error) {
	n, err := t.LimitedReader.Read(p)
	if !t.done {
		t.text = append(t.text, p[:n]...)
	}
	return n, err
}

// named returns the fields that Connection names in the response that has just been read from the tap through reader.
// It leaves the tap at the start of the next.
func (t *headerTap) named(response *http.Response, reader *bufio.Reader) (named hop.Named) {
	end := len(t.text) - reader.Buffered()
	text, values := t.text[:end], response.Header["Connection"]
	t.text = t.text[end:]
	if values == nil && response.Close && mayNameFields(text) {
		_, fields, _ := bytes.Cut(text, []byte("\n"))
		header, _ := textproto.NewReader(bufio.NewReader(bytes.NewReader(fields))).ReadMIMEHeader() // it has been read once
		values = header["Connection"]
	}
	for _, value := range values {
		named.Note("Connection", value)
	}
	return named
}

// mayNameFields spares a plain "Connection: close" the second reading.
func mayNameFields(header []byte) bool {
	const field = "Connection:"
	for line := range bytes.Lines(header) {
		isConnection := len(line) > len(field) && bytes.EqualFold(line[:len(field)], []byte(field))
		if line[0] == ' ' || line[0] == '\t' || isConnection && !bytes.EqualFold(bytes.TrimSpace(line[len(field):]), []byte("close")) {
			return true
		}
	}
	return false
}
