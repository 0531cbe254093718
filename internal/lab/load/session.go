package load

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/forktree/forktree/internal/sys/h2frames"
)

const (
	// The windows that Chrome gives. A stream's holds any answer, and so is never renewed.
	streamWindow, sessionWindow = 6 << 20, 15 << 20
	frameHeadBytes              = 9
	userAgent                   = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Safari/537.36"
)

var (
	// errUnsent marks a request that the node has not seen, or has said that it will not begin. A browser sends that again.
	errUnsent = errors.New("the connection took no more requests")
	errReset  = errors.New("the node reset the stream")
)

// A session is a line's state in HTTP/2. As a browser does, it writes its greeting, each head and each body apart.
type session struct {
	encoder             *hpack.Encoder
	decoder             *hpack.Decoder
	streams             []*stream // the oldest first
	nextID              uint32
	window, firstWindow int    // for sending: the session's, and a new stream's
	received            uint32 // bytes of bodies since it last gave a window
	partial             []byte // the start of a frame
	leaving             bool   // the node takes no more requests here
}

type stream struct {
	id     uint32
	buyer  *buyer
	unsent []byte // of the request's body
	window int
	response
}

// framing is the scratch space that all sessions share.
type framing struct {
	framer     *http2.Framer
	in         bytes.Reader
	out, block bytes.Buffer
	sealed     []byte
}

func (f *framing) reset() {
	f.framer = h2frames.NewFramer(&f.out, &f.in, nil, maxResponseBytes)
	f.framer.SetReuseFrames()
}

// flush sends what the framer has written, unless that has failed.
func (f *framing) flush(l *line, err error) error {
	defer f.out.Reset()
	if err == nil {
		f.sealed = l.tls.out.seal(f.sealed[:0], recordData, f.out.Bytes())
		_, err = l.Write(f.sealed)
	}
	return err
}

func (g *generator) greetInHTTP2(l *line) error {
	f := &g.browsers.framing
	l.session = session{
		encoder: hpack.NewEncoder(&f.block), decoder: h2frames.NewDecoder(), nextID: 1, window: h2frames.FirstWindow, firstWindow: h2frames.FirstWindow,
	}
	f.out.WriteString(http2.ClientPreface)
	return f.flush(l, errors.Join(
		f.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow}),
		f.framer.WriteWindowUpdate(0, sessionWindow-h2frames.FirstWindow),
	))
}

// request sends a buyer's on a line that is open. An error is the line's.
func (g *generator) request(l *line, b *buyer) error {
	if g.now() >= g.end {
		g.fail(b, l.node, NoConnection, errOver.Error())
		return nil
	}
	f, function := &g.browsers.framing, g.functions[b.Function]
	s := &stream{id: l.nextID, buyer: b, window: l.firstWindow, unsent: b.request().AppendBody(nil, int(function.RequestKB*1024))}
	l.nextID += 2
	f.block.Reset()
	add := func(name, value string) { _ = l.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) } // a buffer takes anything
	add(":method", "POST")
	add(":authority", l.node.host)
	add(":scheme", "https")
	add(":path", "/function/"+function.Name+"/")
	add("content-length", strconv.Itoa(len(s.unsent)))
	add("content-type", "application/json")
	add("user-agent", userAgent)
	if g.job.NameBuyers {
		add("buyer", strconv.FormatUint(g.job.FirstBuyer+b.number, 10))
	}
	sent := g.now()
	if err := f.flush(l, f.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: f.block.Bytes(), EndHeaders: true})); err != nil {
		l.waiting = append(l.waiting, b) // not a byte left
		return err
	}
	b.sent, l.streams = sent, append(l.streams, s)
	g.owe(l.node)
	return g.sendBodies(l)
}

// sendBodies sends what the windows allow.
func (g *generator) sendBodies(l *line) (err error) {
	f := &g.browsers.framing
	for _, s := range l.streams {
		for err == nil && min(len(s.unsent), s.window, l.window) > 0 {
			size := min(len(s.unsent), s.window, l.window, h2frames.FrameBytes)
			err = f.flush(l, f.framer.WriteData(s.id, size == len(s.unsent), s.unsent[:size]))
			s.unsent, s.window, l.window = s.unsent[size:], s.window-size, l.window-size
		}
	}
	return err
}

// wholeFrames is how many bytes at the start of data are frames that can be read without waiting.
func wholeFrames(data []byte) (whole int) {
	for at := 0; len(data)-at >= frameHeadBytes; {
		head := data[at:]
		if at += frameHeadBytes + (int(head[0])<<16 | int(head[1])<<8 | int(head[2])); at > len(data) {
			break
		}
		kind := http2.FrameType(head[3])
		if kind != http2.FrameHeaders && kind != http2.FrameContinuation || http2.Flags(head[4]).Has(http2.FlagHeadersEndHeaders) {
			whole = at
		}
	}
	return whole
}

func (g *generator) takeFrames(l *line, data []byte) (err error) {
	if len(l.partial) > 0 {
		data = append(l.partial, data...)
	}
	f, whole := &g.browsers.framing, wholeFrames(data)
	if l.partial = slices.Clone(data[whole:]); len(l.partial) > maxResponseBytes {
		return http2.ErrFrameTooLarge
	}
	f.in.Reset(data[:whole])
	for f.framer.ReadMetaHeaders = l.decoder; err == nil && f.in.Len() > 0 && !l.closed; {
		var frame http2.Frame
		if frame, err = f.framer.ReadFrame(); err != nil {
			f.reset() // it may be within a head
			return err
		}
		err = g.takeFrame(l, frame)
	}
	return err
}

func (g *generator) takeFrame(l *line, frame http2.Frame) error {
	var s *stream
	if at := slices.IndexFunc(l.streams, func(s *stream) bool { return s.id == frame.Header().StreamID }); at >= 0 {
		s = l.streams[at]
	}
	f := &g.browsers.framing
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return g.takeHead(l, s, frame)
	case *http2.DataFrame:
		return g.takeData(l, s, frame)
	case *http2.RSTStreamFrame:
		if s != nil && frame.ErrCode == http2.ErrCodeRefusedStream {
			l.leaving = true
			g.endStream(l, s, errUnsent)
		} else if s != nil {
			g.endStream(l, s, fmt.Errorf("%w: %v", errReset, frame.ErrCode))
		}
	case *http2.GoAwayFrame:
		for l.leaving = true; len(l.streams) > 0 && l.streams[len(l.streams)-1].id > frame.LastStreamID; {
			g.endStream(l, l.streams[len(l.streams)-1], errUnsent)
		}
		l.retired = true
	case *http2.PingFrame:
		if !frame.IsAck() {
			return f.flush(l, f.framer.WritePing(true, frame.Data))
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			l.window += int(frame.Increment)
		} else if s != nil {
			s.window += int(frame.Increment)
		}
		return g.sendBodies(l)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			l.takeSettings(frame)
			return errors.Join(f.flush(l, f.framer.WriteSettingsAck()), g.sendBodies(l))
		}
	}
	return nil
}

func (s *session) takeSettings(frame *http2.SettingsFrame) {
	if size, ok := frame.Value(http2.SettingHeaderTableSize); ok {
		s.encoder.SetMaxDynamicTableSizeLimit(size)
	}
	if window, ok := frame.Value(http2.SettingInitialWindowSize); ok {
		for _, open := range s.streams {
			open.window += int(window) - s.firstWindow
		}
		s.firstWindow = int(window)
	}
}

func (g *generator) takeHead(l *line, s *stream, head *http2.MetaHeadersFrame) error {
	if s == nil {
		return nil
	}
	if s.status < 200 { // otherwise it is a trailer
		s.response = response{contentLength: -1}
		s.status, _ = parseCount([]byte(head.PseudoValue("status")), 10)
		for _, field := range head.RegularFields() {
			if err := s.takeField([]byte(field.Name), []byte(field.Value)); err != nil {
				return g.cancelStream(l, s, err)
			}
		}
	}
	if head.StreamEnded() {
		return g.endAnswer(l, s)
	}
	return nil
}

func (g *generator) takeData(l *line, s *stream, data *http2.DataFrame) (err error) {
	if l.received += data.Length; l.received > sessionWindow/2 {
		f := &g.browsers.framing
		err, l.received = f.flush(l, f.framer.WriteWindowUpdate(0, l.received)), 0
	}
	if s == nil || err != nil {
		return err
	}
	if s.body = append(s.body, data.Data()...); len(s.body) > maxResponseBytes {
		return g.cancelStream(l, s, fmt.Errorf("the response is over %d bytes", maxResponseBytes))
	}
	if data.StreamEnded() {
		return g.endAnswer(l, s)
	}
	return nil
}

func (g *generator) endAnswer(l *line, s *stream) error {
	switch {
	case s.status < 200 || s.contentLength >= 0 && s.contentLength != len(s.body):
		return g.cancelStream(l, s, fmt.Errorf("the response ended with status %d and %d of %d bytes", s.status, len(s.body), s.contentLength))
	case len(s.unsent) > 0:
		return g.cancelStream(l, s, nil)
	}
	g.endStream(l, s, nil)
	return nil
}

// cancelStream is endStream, for one that the node still takes to be open. An error is the line's.
func (g *generator) cancelStream(l *line, s *stream, why error) error {
	f := &g.browsers.framing
	err := f.flush(l, f.framer.WriteRSTStream(s.id, http2.ErrCodeCancel))
	g.endStream(l, s, why)
	return err
}

// endStream ends a request, with its response unless there is an error.
func (g *generator) endStream(l *line, s *stream, err error) {
	l.streams = slices.DeleteFunc(l.streams, func(open *stream) bool { return open == s })
	l.node.owed--
	g.browsed(s.buyer, l.node, &s.response, err)
}
