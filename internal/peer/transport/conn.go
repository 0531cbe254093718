package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/lobby"
)

const (
	recordBytes = 16 << 10 // the most that one TLS record holds
	// batchBytes is how much of a large Write is encrypted before it is sent.
	batchBytes = 256 << 10
	// recordOverhead is a TLS 1.3 record's header, content type and tag.
	recordOverhead = 5 + 1 + 16
)

var batches = sync.Pool{New: func() any {
	batch := make([]byte, 0, batchBytes/recordBytes*(recordBytes+recordOverhead))
	return &batch
}}

// A Conn is an authenticated connection to another node.
type Conn struct {
	net.Conn   // the TLS layer
	wire       *wire
	peer       string
	negotiated string // the protocol, with or without its version

	// A Pages connection has one of these, in place of TLS in that direction.
	in  *recordReader
	out *sequence

	writeMu sync.Mutex // keeps a Write whole and its batch private
}

func handshake(ctx context.Context, secure *tls.Conn, w *wire, dialled bool) (*Conn, error) {
	err := secure.HandshakeContext(ctx)
	state := secure.ConnectionState()
	if err == nil && state.NegotiatedProtocol == "" {
		err = ErrNoProtocol
	}
	c := &Conn{Conn: secure, wire: w, negotiated: state.NegotiatedProtocol}
	if err == nil && c.negotiated == Pages {
		widenSendBuffer(w.Conn)
		err = c.startRecords(state, dialled)
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	w.heard.Store(false)
	c.peer = identity.PeerName(state)
	return c, nil
}

// startRecords finds none of them in TLS's buffer: the accepting end sends nothing
// between its part of the handshake and the end of the dialler's.
func (c *Conn) startRecords(state tls.ConnectionState, dialled bool) error {
	records, err := newSequence(state)
	if dialled {
		c.in = &recordReader{from: c.wire, records: records}
	} else {
		c.out = &records
	}
	return err
}

// Heard reports whether any bytes have been read from the network since the handshake or
// its last call, even if they are too few to be decrypted yet.
func (c *Conn) Heard() bool { return c.wire.heard.Swap(false) }

func (c *Conn) Read(p []byte) (int, error) {
	if c.in != nil {
		return c.in.Read(p)
	}
	return c.Conn.Read(p)
}

// Peer returns the name that the other node proved.
func (c *Conn) Peer() string { return c.peer }

// NetConn returns the Network's connection, for setting socket options.
func (c *Conn) NetConn() net.Conn { return c.wire.Conn }

// Write sends p with one write to the network for each 256 KiB. After an
// error, a timeout included, the connection can no longer be written to.
func (c *Conn) Write(p []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if len(p) <= recordBytes && c.out == nil {
		return c.Conn.Write(p)
	}
	for sent := 0; sent < len(p); sent += batchBytes {
		if err := c.writeBatch(p[sent:min(sent+batchBytes, len(p))]); err != nil {
			return sent, err
		}
	}
	return len(p), nil
}

func (c *Conn) writeBatch(p []byte) error {
	if c.out != nil {
		batch := NewBatch(c)
		batch.Add(p)
		return batch.Flush()
	}
	c.wire.hold()
	_, err := c.Conn.Write(p)
	return cmp.Or(err, c.wire.flush())
}

// Close never blocks. It omits TLS's farewell, which would wait for a frozen
// peer; every protocol here frames its messages and so notices truncation.
func (c *Conn) Close() error { return c.wire.Close() }

// A wire lies between TLS and the network, and saves system calls: TLS alone
// makes one for each record.
type wire struct {
	net.Conn
	forget func()
	guest  *lobby.Guest // during an incoming handshake
	heard  atomic.Bool

	mu       sync.Mutex // guards the fields below; TLS also writes from within Read
	batch    *[]byte    // records held back; nil outside a large Write
	writeErr error      // records were lost, so no later one could be decrypted
}

func (w *wire) Read(p []byte) (int, error) {
	if w.guest != nil {
		return w.guest.Read(p)
	}
	n, err := w.Conn.Read(p)
	if n > 0 {
		w.heard.Store(true)
	}
	return n, err
}

func (w *wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.writeErr != nil:
		return 0, w.writeErr
	case w.batch != nil:
		*w.batch = append(*w.batch, p...)
		return len(p), nil
	}
	return w.Conn.Write(p)
}

func (w *wire) hold() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.batch = batches.Get().(*[]byte)
}

func (w *wire) flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(*w.batch) > 0 {
		_, w.writeErr = w.Conn.Write(*w.batch)
	}
	*w.batch = (*w.batch)[:0]
	batches.Put(w.batch)
	w.batch = nil
	return w.writeErr
}

func (w *wire) Close() error {
	w.forget()
	return w.Conn.Close()
}
