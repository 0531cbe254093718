package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	headerBytes = 5 // the kind, then the payload's length
	maxFiles    = 2
)

// BufferBytes is the size up to which a frame costs one system call and no allocation.
const BufferBytes = 16 << 10

// A Socket is one end of a Unix stream socket, or of pipes. Read and Write may be partial.
type Socket interface {
	Read(data, control []byte) (n, controlBytes int, err error)
	Write(data, control []byte) (n int, err error)
}

// A Conn carries frames. One goroutine at a time may send, and one receive.
type Conn struct {
	socket  Socket
	out     []byte
	in      []byte
	unread  []byte // the part of in that has arrived and is not yet returned
	control []byte
	files   []*os.File
}

// NewConn frames a socket.
func NewConn(socket Socket) *Conn {
	return &Conn{
		socket:  socket,
		out:     make([]byte, 0, BufferBytes),
		in:      make([]byte, BufferBytes),
		control: make([]byte, unix.CmsgSpace(4*maxFiles)),
	}
}

// Send writes one frame, and lends the peer the files.
func (c *Conn) Send(kind Kind, payload []byte, files ...*os.File) error {
	var control []byte
	if len(files) > 0 {
		fds := make([]int, len(files))
		for i, file := range files {
			// File.Fd would switch the file to blocking mode, for every holder.
			raw, err := file.SyscallConn()
			if err == nil {
				err = raw.Control(func(fd uintptr) { fds[i] = int(fd) })
			}
			if err != nil {
				return err
			}
		}
		control = unix.UnixRights(fds...)
		defer runtime.KeepAlive(files)
	}
	head := appendHeader(c.out[:0], kind, len(payload))
	fits := min(len(payload), cap(head)-len(head))
	if err := c.write(append(head, payload[:fits]...), control); err != nil {
		return err
	}
	return c.write(payload[fits:], nil)
}

// SendNumbered writes the frame that AppendNumbered makes. The system call is given a copy of the parts.
func (c *Conn) SendNumbered(kind Kind, number uint64, parts ...[]byte) error {
	return c.write(AppendNumbered(c.out[:0], kind, number, parts...), nil)
}

// AppendNumbered appends a frame whose payload is a number and then the parts.
func AppendNumbered(dst []byte, kind Kind, number uint64, parts ...[]byte) []byte {
	size := NumberBytes
	for _, part := range parts {
		size += len(part)
	}
	dst = binary.LittleEndian.AppendUint64(appendHeader(dst, kind, size), number)
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}

func appendHeader(dst []byte, kind Kind, size int) []byte {
	return binary.LittleEndian.AppendUint32(append(dst, byte(kind)), uint32(size))
}

func (c *Conn) write(data, control []byte) error {
	for len(data) > 0 {
		n, err := c.socket.Write(data, control)
		if err != nil {
			return err
		}
		data, control = data[n:], nil
	}
	return nil
}

// Receive reads one frame of at most limit bytes. The payload is valid until
// the next Receive. One that meets a deadline leaves the frame for the next.
func (c *Conn) Receive(limit int) (Kind, []byte, error) {
	if err := c.fill(headerBytes); err != nil {
		return 0, nil, err
	}
	kind, size := Kind(c.unread[0]), int(binary.LittleEndian.Uint32(c.unread[1:]))
	if size > limit {
		return 0, nil, fmt.Errorf("a message of %d bytes is over the limit of %d", size, limit)
	}
	if err := c.fill(headerBytes + size); err != nil {
		return 0, nil, err
	}
	payload := c.unread[headerBytes : headerBytes+size]
	c.unread = c.unread[headerBytes+size:]
	return kind, payload, nil
}

// Buffered reports whether Receive has bytes in hand that the socket no longer shows.
func (c *Conn) Buffered() bool { return len(c.unread) > 0 }

// fill reads until so many bytes are in hand.
func (c *Conn) fill(size int) error {
	if len(c.unread) >= size {
		return nil
	}
	buffer := c.in
	if size > len(buffer) {
		buffer = make([]byte, size)
	}
	for c.unread = buffer[:copy(buffer, c.unread)]; len(c.unread) < size; {
		n, err := c.read(buffer[len(c.unread):])
		if err != nil {
			return err
		}
		c.unread = buffer[:len(c.unread)+n]
	}
	return nil
}

func (c *Conn) read(data []byte) (int, error) {
	n, controlBytes, err := c.socket.Read(data, c.control)
	if err != nil {
		return 0, err
	}
	if controlBytes > 0 {
		messages, _ := unix.ParseSocketControlMessage(c.control[:controlBytes]) // the kernel wrote them
		for i := range messages {
			fds, _ := unix.ParseUnixRights(&messages[i])
			for _, fd := range fds {
				c.files = append(c.files, os.NewFile(uintptr(fd), "passed"))
			}
		}
		if len(c.files) > maxFiles {
			return 0, errors.New("too many files were passed")
		}
	}
	if n == 0 {
		return 0, io.EOF
	}
	return n, nil
}

// TakeFiles hands over the files that have arrived, which must number want.
func (c *Conn) TakeFiles(want int) ([]*os.File, error) {
	if len(c.files) != want {
		return nil, fmt.Errorf("%d files were passed instead of %d; is the limit on open files too low?", len(c.files), want)
	}
	files := c.files
	c.files = nil
	return files, nil
}
