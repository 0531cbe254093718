package process

import (
	"bufio"
	"bytes"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
)

// A stutterer gives a few bytes at a time, and a passed deadline between them.
type stutterer struct {
	text    []byte
	step    int
	stalled bool
}

func (s *stutterer) Read(p []byte) (int, error) {
	s.stalled = !s.stalled
	if s.stalled {
		return 0, os.ErrDeadlineExceeded
	}
	if len(s.text) == 0 {
		return 0, io.EOF
	}
	n := copy(p, s.text[:min(s.step, len(s.text))])
	s.text = s.text[n:]
	return n, nil
}

func readChunks(text []byte, step int) (body []byte, trailer http.Header, err error) {
	var r response
	chunks := bodyReader{from: &stutterer{text: text, step: step}, expects: chunkSize}
	for err == nil || err == os.ErrDeadlineExceeded {
		err = r.readMore(&chunks)
	}
	return r.body, chunks.trailer, err
}

// What ends cleanly must do so in package http too.
func FuzzChunksAgreeWithPackageHTTP(f *testing.F) {
	for _, text := range []string{
		"1\r\na\r\n0\r\n\r\n", "A;x=y \r\n0123456789\r\n0\r\nX-Sum: 1\r\n 2\r\nY: 3\r\n\r\n", "1\na\n0\n\n", "1\r\nab\r\n0\r\n\r\n",
		"ffffffffffffffff\r\n", "0\r\n", "+1\r\na\r\n0\r\n\r\n", "0\r\nno field\r\n\r\n",
	} {
		f.Add([]byte(text), uint8(0))
	}
	f.Fuzz(func(t *testing.T, text []byte, step uint8) {
		body, trailer, err := readChunks(text, int(step)+1)
		if err != io.EOF || len(text) > maxChunkLine/2 { // package http has tighter bounds
			return
		}
		const head = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
		theirs, _ := http.ReadResponse(bufio.NewReader(strings.NewReader(head+string(text))), nil)
		want, err := io.ReadAll(theirs.Body)
		if err != nil || !bytes.Equal(body, want) || !maps.EqualFunc(trailer, theirs.Trailer, slices.Equal) {
			t.Errorf("got %q, %v; package http has %q, %v, %v", body, trailer, want, theirs.Trailer, err)
		}
	})
}

func FuzzChunksEndCleanlyOnlyWhenWhole(f *testing.F) {
	f.Add([]byte("seat\r\n0\r\n\r\n"), []byte("x"), uint8(2), uint16(1))
	f.Fuzz(func(t *testing.T, first, second []byte, step uint8, missing uint16) {
		text := append(appendChunk(appendChunk(nil, first), second), "0\r\nX-Sum: 7\r\n\r\n"...)
		body, trailer, err := readChunks(text, int(step)+1)
		if err != io.EOF || !bytes.Equal(body, slices.Concat(first, second)) || trailer.Get("X-Sum") != "7" {
			t.Errorf("got %q, %v, %v", body, trailer, err)
		}
		if _, _, err := readChunks(text[:len(text)-1-int(missing)%len(text)], int(step)+1); err != io.ErrUnexpectedEOF {
			t.Errorf("a body that was cut short ended with %v", err)
		}
	})
}
