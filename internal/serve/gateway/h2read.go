package gateway

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/sys/h2frames"
)

const (
	// h2ReaderBytes is what an h2Reader holds.
	h2ReaderBytes = newBuffer + h2frames.FrameBytes
	// h2ConnectionWindow is so wide that no request holds up another.
	h2ConnectionWindow = h2Streams * h2Window
	// h2MostSettings in one frame are far more than exist.
	h2MostSettings = 100
)

const (
	errH2Protocol = http2.ConnectionError(http2.ErrCodeProtocol)
	errH2Window   = http2.ConnectionError(http2.ErrCodeFlowControl)
	errH2Flood    = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
)

// An h2Reader is lent to a connection until it is between frames and has no more in hand.
type h2Reader struct {
	*http2.Framer
	in    *bufio.Reader
	ahead []byte // what was read before the client turned out to speak HTTP/2
	conn  io.Reader
}

var h2Readers = sync.Pool{New: func() any {
	r := new(h2Reader)
	r.in = bufio.NewReaderSize(r, newBuffer)
	r.Framer = h2frames.NewFramer(nil, r.in, nil, h2HeaderBytes)
	r.SetReuseFrames()
	return r
}}

func (r *h2Reader) Read(p []byte) (int, error) {
	if len(r.ahead) == 0 {
		return r.conn.Read(p)
	}
	n := copy(p, r.ahead)
	r.ahead = r.ahead[n:]
	return n, nil
}

// readArrived acts on frames until none is buffered.
func (h *h2Conn) readArrived() error {
	r, c := h2Readers.Get().(*h2Reader), h.client
	r.conn, r.ReadMetaHeaders = c.conn, h.decoder
	h.setReading(true)
	defer h.setReading(false)
	if c.preface != nil {
		r.ahead, c.preface = c.preface, nil
		if preface, err := r.in.Peek(len(http2.ClientPreface)); err != nil {
			return err
		} else if string(preface) != http2.ClientPreface {
			return errH2Protocol
		}
		_, _ = r.in.Discard(len(http2.ClientPreface)) // which it has
	} else if _, err := r.in.Peek(1); err != nil {
		return err
	}
	for r.in.Buffered()+len(r.ahead) > 0 {
		if err := h.readFrame(r); err != nil {
			return err // and the reader, which may be within a frame, is not used again
		}
	}
	r.ahead, r.conn, r.ReadMetaHeaders = nil, nil, nil
	h2Readers.Put(r)
	return nil
}

func (h *h2Conn) setReading(reading bool) {
	h.reading.Store(reading)
	h.charge()
}

func (h *h2Conn) readFrame(r *h2Reader) error {
	head, err := r.ReadFrameHeader()
	if err != nil {
		return err
	}
	isHeader := head.Type == http2.FrameHeaders
	switch {
	case !h.settled && head.Type != http2.FrameSettings, isHeader && head.StreamID%2 == 0:
		return errH2Protocol
	case isHeader && !head.Flags.Has(http2.FlagHeadersEndHeaders) && !h.chargeLongHeader():
		return errH2Flood
	case head.StreamID > h.newest && (head.Type == http2.FrameData || head.Type == http2.FrameRSTStream || head.Type == http2.FrameWindowUpdate):
		return errH2Protocol
	}
	begins := isHeader && head.StreamID > h.newest
	if h.settled = true; begins {
		h.newest = head.StreamID
	}
	frame, err := r.ReadFrameForHeader(head)
	if err == nil {
		err = h.take(frame, begins)
	}
	if fault, ok := errors.AsType[http2.StreamError](err); ok {
		if isHeader && frame == nil && fault.Cause == nil {
			return errH2Protocol // its fields were not decoded, so the table is no longer the client's
		}
		h.wire.resetFaulty(fault.StreamID, fault.Code)
		err = nil
	}
	flooded, wasteful := h.wire.abused()
	if flooded {
		return errH2Flood
	} else if wasteful {
		h.goAway()
	}
	return err
}

// take may return an http2.StreamError. Any other error ends the connection.
func (h *h2Conn) take(frame http2.Frame, begins bool) error {
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		if f.HasPriority() && f.Priority.StreamDep == f.StreamID {
			return faultIn(f.StreamID)
		} else if begins {
			return h.beginRequest(f)
		} else if len(f.PseudoFields()) > 0 && !h.wire.isOpen(f.StreamID) {
			return errH2Protocol
		}
		return h.wire.takeTrailer(f)
	case *http2.DataFrame:
		if h.received += f.Length; h.received > h2ConnectionWindow/2 {
			h.wire.widenConnection(h.received)
			h.received = 0
		}
		return h.wire.takeData(f)
	case *http2.WindowUpdateFrame:
		return h.wire.takeWindow(f.StreamID, int64(f.Increment))
	case *http2.RSTStreamFrame:
		h.wire.takeReset(f.StreamID)
	case *http2.SettingsFrame:
		return h.takeSettings(f)
	case *http2.PingFrame:
		if f.IsAck() {
			h.noteRead(binary.BigEndian.Uint64(f.Data[:]))
		} else {
			h.wire.answerPing(f.Data)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return faultIn(f.StreamID)
		}
	case *http2.GoAwayFrame:
		h.goAway()
	case *http2.PushPromiseFrame:
		return errH2Protocol
	}
	return nil
}

func faultIn(stream uint32) error {
	return http2.StreamError{StreamID: stream, Code: http2.ErrCodeProtocol}
}

// takeSettings needs only the window, since answers keep to the defaults of the others.
func (h *h2Conn) takeSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	if f.NumSettings() > h2MostSettings {
		return errH2Flood
	}
	window := h.wire.firstWindow // which only this goroutine changes
	for i := range f.NumSettings() {
		setting := f.Setting(i)
		if err := setting.Valid(); err != nil {
			return err
		} else if setting.ID == http2.SettingInitialWindowSize {
			window = int64(setting.Val)
		}
	}
	return h.wire.takeFirstWindow(window)
}
