package gateway

import (
	"bufio"
	"bytes"
	"io"
	"strconv"
)

// A chunk's framing is free up to usualChunkFraming bytes, and two for each of its own. A body may be maxChunkFraming beyond that.
const usualChunkFraming, maxChunkFraming = 16, 16 << 10

// A chunkReader reads a body in chunks, up to its trailer. That of net/http refuses the space that may come before an extension.
// Anything else that a proxy in front might read differently is an error.
type chunkReader struct {
	in      *bufio.Reader
	left    int64 // of the chunk
	endOwed bool  // the line end that follows a chunk
	framing int64 // beyond what is free
	err     error
}

// Read waits only while it has nothing.
func (c *chunkReader) Read(p []byte) (n int, err error) {
	for c.err == nil && n < len(p) && (n == 0 || c.hasArrived()) {
		if c.left == 0 {
			c.err = c.readLine()
			continue
		}
		more, err := c.in.Read(p[n : n+int(min(c.left, int64(len(p)-n)))])
		n, c.left, c.err = n+more, c.left-int64(more), unexpectedIfEOF(err)
	}
	return n, c.err
}

func (c *chunkReader) hasArrived() bool {
	arrived, _ := c.in.Peek(c.in.Buffered())
	return c.left > 0 && len(arrived) > 0 || bytes.IndexByte(arrived, '\n') >= 0
}

// readLine reads a chunk's end or the next one's size. It returns io.EOF for the last.
func (c *chunkReader) readLine() error {
	line, err := c.in.ReadSlice('\n')
	if err != nil {
		return unexpectedIfEOF(err)
	}
	text, whole := bytes.CutSuffix(line, []byte("\r\n"))
	if !whole || bytes.IndexByte(text, '\r') >= 0 || len(text) >= newBuffer || c.endOwed && len(text) > 0 {
		return errDoubtful
	}
	if c.endOwed = !c.endOwed; !c.endOwed {
		return nil
	}
	digits, _, _ := bytes.Cut(text, []byte(";"))
	digits = bytes.TrimRight(digits, " \t")
	size, err := strconv.ParseUint(string(digits), 16, 61)
	c.left, c.framing = int64(size), max(0, c.framing+int64(len(line))-usualChunkFraming-2*int64(size))
	switch {
	case err != nil || len(digits) > 16 || c.framing > maxChunkFraming:
		return errDoubtful
	case size == 0:
		return io.EOF
	}
	return nil
}

func unexpectedIfEOF(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
