package h2c

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/forktree/forktree/internal/sys/h2frames"
)

const (
	// streamWindow is how far a server can get ahead of a slow client. connWindow is so wide that it never counts.
	streamWindow, connWindow = 256 << 10, 1 << 30
	maxHeaderBytes           = 64 << 10
	lastStreamID             = 1<<31 - 1
	// partingTime is how long a server has to take a stream's last frames, and to close a connection that is retired.
	partingTime = time.Second
	// A server has between these times to read the last window of a body: a second more for each KiB.
	leastReadOnTime, readOnTime = 3 * time.Second, 2 * time.Minute
)

// ErrRefused says that the server has not begun with a request, and never will. No other error does.
var ErrRefused = errors.New("the server refused the request")

type conn struct {
	pool   *Pool
	socket Socket
	framer *http2.Framer
	taken  uint32 // of connWindow; the reading goroutine's own

	writing sync.Mutex // guards these, and the framer's writes; it is never taken with mu held
	blocks  h2frames.BlockWriter

	mu             sync.Mutex // guards the rest, and the stream
	changed        sync.Cond
	stream         *Stream // nil while it is idle
	nextID         uint32
	window, widest int       // for sending: what it is, and the most that it has been
	streamWindow   int       // that a new stream has for sending
	settled        bool      // the server's settings have been acknowledged, before which nginx may refuse a body
	spent          bool      // it takes no further stream
	trailed        [2]uint32 // the last streams that had a trailer, since the next may begin before a reset is read
	crossed        bool      // the server has reset such a one, and one of Go's ends the connection if the trailer came later
	readBy         time.Time // until then the server may be reading an earlier stream's body
}

func newConn(p *Pool, socket Socket) *conn {
	const firstWindow = h2frames.FirstWindow
	c := &conn{pool: p, socket: socket, nextID: 1, window: firstWindow, widest: firstWindow, streamWindow: firstWindow}
	c.changed.L = &c.mu
	c.framer = h2frames.NewFramer(socket, bufio.NewReaderSize(socket, 1<<10), h2frames.NewDecoder(), maxHeaderBytes)
	return c
}

func (c *conn) writePreface() {
	c.write(func() error {
		_, err := io.WriteString(c.socket, http2.ClientPreface)
		settings := []http2.Setting{{ID: http2.SettingEnablePush}, {ID: http2.SettingInitialWindowSize, Val: streamWindow}}
		return errors.Join(err, c.framer.WriteSettings(settings...), c.framer.WriteWindowUpdate(0, connWindow))
	})
}

// write leaves it to the reader to fail the stream, since what has yet to be read may be an answer or a refusal.
func (c *conn) write(frames func() error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if frames() != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.spent = true
		_ = c.socket.CloseWrite() // nothing may follow half a frame
	}
}

func (c *conn) bodiesReadBy() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.readBy
}

func (c *conn) interrupt() {
	c.mu.Lock()
	s := c.stream
	c.mu.Unlock()
	if s != nil {
		s.Interrupt()
	}
}

// hangUp lets the server close first. To close on unread frames would reset the connection, which servers log as a failure.
func (c *conn) hangUp() {
	_ = c.socket.CloseWrite() // these fail only if it is closed
	_ = c.socket.SetReadDeadline(time.Now().Add(partingTime))
}

// read returns when the connection has ended.
func (c *conn) read() {
	var err error
	for err == nil {
		var frame http2.Frame
		if frame, err = c.framer.ReadFrame(); err == nil {
			err = c.take(frame)
		}
		if err == nil {
			c.acknowledge(frame)
		}
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	c.mu.Lock()
	c.spent = true
	if s := c.stream; s != nil {
		if s.id > 1 && !s.begun { // it ended while it was idle
			err = ErrRefused
		}
		s.fail(err)
	}
	c.mu.Unlock()
	c.socket.Close()
}

func (c *conn) take(frame http2.Frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.changed.Broadcast()
	s := c.stream
	if id := frame.Header().StreamID; id != 0 {
		c.crossed = c.crossed || slices.Contains(c.trailed[:], id) && frame.Header().Type == http2.FrameRSTStream
		if s == nil || s.id != id || s.failure != nil {
			return nil
		}
		return s.take(frame)
	}
	switch f := frame.(type) {
	case *http2.WindowUpdateFrame:
		c.window += int(f.Increment)
		c.widest = max(c.widest, c.window)
	case *http2.SettingsFrame:
		if size, set := f.Value(http2.SettingInitialWindowSize); set {
			if s != nil {
				s.window += int(size) - c.streamWindow
			}
			c.streamWindow = int(size)
		}
	case *http2.GoAwayFrame:
		c.spent = true
		switch {
		case s == nil || s.id <= f.LastStreamID:
		case (f.ErrCode == http2.ErrCodeNo || f.ErrCode == http2.ErrCodeProtocol && c.crossed) && s.head == nil:
			s.fail(ErrRefused)
		default: // a server that fails may not know how far it has got
			s.fail(fmt.Errorf("the server ended the connection with %v", f.ErrCode))
		}
	}
	return nil
}

func (c *conn) acknowledge(frame http2.Frame) {
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		if !f.IsAck() {
			c.write(c.framer.WriteSettingsAck)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.settled = true
			c.changed.Broadcast()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			c.write(func() error { return c.framer.WritePing(true, f.Data) })
		}
	case *http2.DataFrame:
		if c.taken += f.Length; c.taken > connWindow/2 {
			c.write(func() error { return c.framer.WriteWindowUpdate(0, c.taken) })
			c.taken = 0
		}
	}
}

// writeFields sends a head or a trailer.
func (c *conn) writeFields(id uint32, fields []hpack.HeaderField, last bool) {
	block := h2frames.NewBlock()
	for _, f := range fields {
		block.Add(f.Name, f.Value)
	}
	c.write(func() error { return c.blocks.Write(c.framer, id, block, last) })
}
