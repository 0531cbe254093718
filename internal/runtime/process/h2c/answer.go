package h2c

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

var (
	errMalformed   = errors.New("the answer is not sound HTTP/2")
	errWrongLength = errors.New("the answer is not as long as it has stated")
)

const mostHints = 4

// An answer is the half of a stream that the server sends.
type answer struct {
	head     *http.Response
	hints    []http.Header // that ReadHead has yet to pass on
	bodiless bool          // whatever length it states
	left     int64         // of the stated length; negative if there is none
	unread   bytes.Buffer
	owed     int // bytes that have been read, and for which the server has had no new window
	trailer  http.Header
	whole    bool
	deadline time.Time // of reads
}

// take acts on one of the stream's frames, with conn.mu held. An error ends the connection.
func (s *Stream) take(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.WindowUpdateFrame:
		s.window, s.widened = s.window+int(f.Increment), true
	case *http2.RSTStreamFrame:
		s.reset = true
		if f.ErrCode == http2.ErrCodeRefusedStream && s.head == nil {
			s.fail(ErrRefused)
		} else {
			s.fail(fmt.Errorf("the server reset the stream with %v", f.ErrCode))
		}
	case *http2.MetaHeadersFrame:
		return s.takeFields(f)
	case *http2.DataFrame:
		return s.takeData(f)
	}
	return nil
}

func (a *answer) takeFields(f *http2.MetaHeadersFrame) error {
	if f.Truncated {
		return fmt.Errorf("the answer's header or trailer is over %d bytes", maxHeaderBytes)
	}
	header := http.Header{}
	for _, field := range f.RegularFields() {
		header.Add(field.Name, field.Value)
	}
	status, err := strconv.Atoi(f.PseudoValue("status"))
	switch {
	case a.head != nil && !a.whole && f.StreamEnded() && len(f.PseudoFields()) == 0:
		a.trailer = header
	case a.head != nil || err != nil || status < http.StatusContinue || status < http.StatusOK && f.StreamEnded():
		return errMalformed
	case status >= http.StatusOK:
		a.takeHead(status, header)
	case status == http.StatusEarlyHints && len(a.hints) < mostHints:
		a.hints = append(a.hints, header)
	}
	return a.endIf(f.StreamEnded())
}

func (a *answer) takeHead(status int, header http.Header) {
	a.bodiless, a.left = a.bodiless || status == http.StatusNoContent || status == http.StatusNotModified, -1
	if length, err := strconv.ParseUint(header.Get("Content-Length"), 10, 63); err == nil && !a.bodiless {
		a.left = int64(length)
	}
	a.head = &http.Response{StatusCode: status, Header: header, ContentLength: a.left, Trailer: http.Header{}}
	for name := range strings.SplitSeq(strings.Join(header["Trailer"], ","), ",") {
		if name = strings.TrimSpace(name); name != "" {
			a.head.Trailer[http.CanonicalHeaderKey(name)] = nil
		}
	}
}

func (a *answer) takeData(f *http2.DataFrame) error {
	data := f.Data()
	switch {
	case a.head == nil || a.whole || a.unread.Len()+len(data) > streamWindow:
		return errMalformed
	case a.bodiless:
		data = nil
	case a.left >= int64(len(data)):
		a.left -= int64(len(data))
	case a.left >= 0:
		return errWrongLength
	}
	a.unread.Write(data)
	a.owed += int(f.Length) - len(data)
	return a.endIf(f.StreamEnded())
}

func (a *answer) endIf(ended bool) error {
	if ended && a.left > 0 {
		return errWrongLength
	}
	a.whole = ended
	return nil
}

// ReadHead waits for the answer's head. That has no Body, and its Trailer has only the names that it announces.
// hint is given the header of each 103 that comes first, and must not wait.
func (s *Stream) ReadHead(hint func(http.Header)) (*http.Response, error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	for ; ; s.conn.changed.Wait() {
		for _, header := range s.hints {
			hint(header)
		}
		if s.hints = nil; s.head != nil {
			return s.head, nil
		} else if s.failure != nil {
			return nil, s.failure
		}
	}
}

// Read reads the answer's body, and may return nothing at all. Only io.EOF says that it is whole.
func (s *Stream) Read(p []byte) (int, error) {
	n, grant, err := s.await(p)
	if grant > 0 {
		s.conn.write(func() error { return s.conn.framer.WriteWindowUpdate(s.id, uint32(grant)) })
	}
	return n, err
}

func (s *Stream) await(p []byte) (n, grant int, err error) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.deadline.IsZero() {
		defer time.AfterFunc(time.Until(s.deadline), c.wake).Stop()
	}
	for ; ; c.changed.Wait() {
		n, _ = s.unread.Read(p)
		s.owed += n
		drained := s.unread.Len() == 0
		switch {
		case drained && s.whole:
			return n, 0, io.EOF
		case drained && s.failure != nil:
			return n, 0, s.failure
		case s.owed >= streamWindow/4 && !s.whole && s.failure == nil:
			grant, s.owed = s.owed, 0
			return n, grant, nil
		case n > 0 || !drained:
			return n, 0, nil
		case !s.deadline.IsZero() && time.Until(s.deadline) <= 0:
			return 0, 0, os.ErrDeadlineExceeded
		}
		s.unread = bytes.Buffer{} // so that a stream that waits holds no buffer
	}
}

func (c *conn) wake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changed.Broadcast()
}

// SetReadDeadline applies to later reads. The stream goes on after it has passed.
func (s *Stream) SetReadDeadline(deadline time.Time) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.deadline = deadline
	return nil
}

// Trailer is valid once Read has returned io.EOF.
func (s *Stream) Trailer() http.Header { return s.trailer }

// Answered reports whether the server has sent all of its answer.
func (s *Stream) Answered() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.whole
}
