package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/h2frames"
)

// Header blocks for / at shop.
const getBlock, postBlock = "\x82\x86\x84\x01\x04shop", "\x83\x86\x84\x01\x04shop"

func literal(name, value string) string {
	return fmt.Sprintf("\x00%c%s%c%s", len(name), name, len(value), value)
}

func (f *framer) head(stream uint32, block string, whole bool) {
	_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: []byte(block), EndHeaders: true, EndStream: whole})
}

// verdict is outcome, with the codes of a reset and of a GOAWAY, and with an answer's body.
func (f *framer) verdict() (got string) {
	for {
		switch frame, err := f.ReadFrame(); frame := frame.(type) {
		case nil:
			return fmt.Sprint(got, err)
		case *http2.MetaHeadersFrame:
			if got += frame.PseudoValue("status") + " "; frame.StreamEnded() {
				return got
			}
		case *http2.DataFrame:
			if got += string(frame.Data()); frame.StreamEnded() {
				return got
			}
		case *http2.RSTStreamFrame:
			return fmt.Sprint(got, "reset ", frame.ErrCode)
		case *http2.GoAwayFrame:
			return fmt.Sprint(got, "go away after ", frame.LastStreamID, " ", frame.ErrCode)
		}
	}
}

func TestHTTP2KeepsTheProtocolsRules(t *testing.T) {
	s := serve(t, func(x *Exchange) {
		if x.request.Header.IsPut() {
			<-x.hangUp.ctx.Done()
			return
		}
		echo(x)
	})
	const waits = "\x02\x03PUT\x86\x84\x01\x04shop"
	withBody := func(fields, body string) func(*framer) {
		return func(f *framer) { f.head(1, postBlock+fields, false); f.WriteData(1, true, []byte(body)) }
	}
	for name, c := range map[string]struct {
		send func(*framer)
		want string
	}{
		"fields keep their order": {withBody(literal("b", "1")+literal("cookie", "c=1")+literal("a-b", "2")+literal("cookie", "d=2"), "hi"),
			"200 POST shop / [{B 1} {A-B 2} {Cookie c=1; d=2}] hi"},
		"an invitation": {withBody(literal("expect", "100-continue"), "hi"), "100 200 POST shop / [] hi"},
		"only a host":   {func(f *framer) { f.head(1, "\x82\x86\x84"+literal("host", "b"), true) }, "200 GET b / [] "},
		"padding": {func(f *framer) {
			f.head(1, postBlock, false)
			f.WriteDataPadded(1, true, []byte("hi"), make([]byte, 9))
		}, "200 POST shop / [] hi"},
		"too long a body":      {withBody(literal("content-length", "1"), "hi"), "reset PROTOCOL_ERROR"},
		"too short a body":     {withBody(literal("content-length", "3"), "hi"), "400 "},
		"no body at all":       {func(f *framer) { f.head(1, postBlock+literal("content-length", "3"), true) }, "400 "},
		"two lengths":          {withBody(literal("content-length", "2")+literal("content-length", "3"), "hi"), "400 "},
		"a length of +2":       {withBody(literal("content-length", "+2"), "hi"), "400 "},
		"chunks":               {withBody(literal("transfer-encoding", "chunked"), "hi"), "400 "},
		"a line break":         {withBody(literal("a", "b\r\nc: d"), "hi"), "reset PROTOCOL_ERROR"},
		"a body after the end": {func(f *framer) { f.head(1, waits, true); f.WriteData(1, true, nil) }, "reset STREAM_CLOSED"},
		"a trailer that goes on": {func(f *framer) { f.head(1, waits, false); f.head(1, literal("a", "b"), false) },
			"reset PROTOCOL_ERROR"},
		"a body beyond its window": {func(f *framer) {
			f.head(1, waits, false)
			for range h2Window/h2frames.FrameBytes + 1 {
				f.WriteData(1, false, make([]byte, h2frames.FrameBytes))
			}
		}, "reset FLOW_CONTROL_ERROR"},
		"too many streams": {func(f *framer) {
			for i := range uint32(h2Streams + 1) {
				f.head(2*i+1, waits, true)
			}
		}, "reset REFUSED_STREAM"},
		"a stream's window overflows": {func(f *framer) { f.head(1, waits, true); f.WriteWindowUpdate(1, 1<<31-1) }, "reset FLOW_CONTROL_ERROR"},
		"the connection's does":       {func(f *framer) { f.WriteWindowUpdate(0, 1<<31-1) }, "go away after 0 FLOW_CONTROL_ERROR"},
		"an even stream":              {func(f *framer) { f.head(2, getBlock, true) }, "go away after 0 PROTOCOL_ERROR"},
		"an earlier stream":           {func(f *framer) { f.head(5, waits, true); f.head(3, getBlock, true) }, "go away after 5 PROTOCOL_ERROR"},
		"a body with no head":         {func(f *framer) { f.WriteData(1, true, nil) }, "go away after 0 PROTOCOL_ERROR"},
		"too long a frame": {func(f *framer) { f.head(1, waits, false); f.WriteData(1, true, make([]byte, h2frames.FrameBytes+1)) },
			"go away after 1 FRAME_SIZE_ERROR"},
		"a header with no end": {func(f *framer) {
			f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(getBlock)})
			for range 4 * h2HeaderBytes / h2frames.FrameBytes {
				f.WriteContinuation(1, false, bytes.Repeat([]byte(literal("a", "b")), h2frames.FrameBytes/5))
			}
		}, "go away after 0 PROTOCOL_ERROR"},
	} {
		f := frameTo(t, s, 1<<20)
		c.send(f)
		if got := f.verdict(); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %q; want %q", name, got, c.want)
		}
	}
}

func TestAnIdleHTTP2ConnectionThatIsShedSaysWhichRequestsItTook(t *testing.T) {
	s := serve(t, echo)
	f := frameTo(t, s, 1<<20)
	f.head(1, getBlock, true)
	f.verdict()
	await(t, "it is shed", func() bool {
		s.budget.shed(0)
		return s.budget.connections.Load() == 0
	})
	if got := f.verdict(); got != "go away after 1 NO_ERROR" {
		t.Errorf("got %q", got)
	}
}

func TestAClientThatOnlyResetsItsRequestsIsSentAway(t *testing.T) {
	f := frameTo(t, serve(t, func(x *Exchange) { <-x.hangUp.ctx.Done() }), 1<<20)
	for i := range uint32(h2MostResets + 10) {
		f.head(2*i+1, getBlock, true)
		f.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
	}
	if got, want := f.verdict(), fmt.Sprint("go away after ", 2*h2MostResets+1, " NO_ERROR"); got != want {
		t.Errorf("got %q; want %q", got, want)
	}
}

func TestAClientThatPingsAndReadsNothingIsDropped(t *testing.T) {
	s := serve(t, echo)
	c := call(t, s, http2.ClientPreface)
	c.SetReadBuffer(4 << 10)
	var pings bytes.Buffer
	frames := http2.NewFramer(&pings, nil)
	frames.WriteSettings()
	for range h2MostControls / 4 {
		frames.WritePing(false, [8]byte{})
	}
	var err error
	for ; err == nil; _, err = c.Write(pings.Bytes()) {
		if held := s.budget.held.Load(); held > 256<<10 {
			t.Fatalf("it holds %d bytes", held)
		}
	}
	if os.IsTimeout(err) {
		t.Error("it is still connected")
	}
}

func TestAnswersOfEverySizeShareAConnectionInHTTP2(t *testing.T) {
	s := serve(t, func(x *Exchange) {
		x.encoded = x.encoded[:0]
		if trouble := x.readBody(1 << 20); trouble != nil {
			trouble.write(x, testID)
			return
		}
		long := abi.Field{Name: "Long", Value: strings.Repeat("~", len(x.encoded)%40_000)}
		x.answerWithTrailer(abi.Response{Status: 200, Header: []abi.Field{long}, Body: x.encoded}, []abi.Field{{Name: "Sum", Value: "7"}}, nil)
	})
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 20_000}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	var buyers sync.WaitGroup
	for i := range 60 {
		buyers.Go(func() {
			sent := strings.Repeat(fmt.Sprint(i, " "), i*i*50)
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.listener.Addr().String(), strings.NewReader(sent))
			answer, err := transport.RoundTrip(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer answer.Body.Close()
			if i%5 == 4 {
				return // with its answer unread
			}
			if got, err := io.ReadAll(answer.Body); err != nil || string(got) != sent || answer.Trailer.Get("Sum") != "7" || len(answer.Header.Get("Long")) != len(sent)%40_000 {
				t.Errorf("for %d bytes came %d, %v, %v", len(sent), len(got), answer.Trailer, err)
			}
		})
	}
	buyers.Wait()
}

// FuzzHTTP2 sends any frames. Each is a type, flags, a stream, a length and the payload, the first four of a byte each.
// The server must send only sound frames, none after a stream's end, and give back all that it has held.
func FuzzHTTP2(f *testing.F) {
	frame := func(kind http2.FrameType, flags http2.Flags, stream byte, payload string) string {
		return string([]byte{byte(kind), byte(flags), stream, byte(len(payload))}) + payload
	}
	const ended, whole = http2.FlagHeadersEndStream, http2.FlagHeadersEndHeaders
	upload := frame(http2.FrameHeaders, whole, 1, postBlock+literal("content-length", "2")+literal("trailer", "a")) + frame(http2.FrameData, 0, 1, "hi")
	f.Add(frame(http2.FrameHeaders, whole|ended, 1, getBlock) + frame(http2.FrameWindowUpdate, 0, 1, "\x00\x00\x00\x09"))
	f.Add(upload + frame(http2.FrameHeaders, whole|ended, 1, literal("a", "b")))
	f.Add(upload + frame(http2.FrameRSTStream, 0, 1, "\x00\x00\x00\x08") + frame(http2.FrameGoAway, 0, 0, "\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Add(frame(http2.FrameSettings, 0, 0, "\x00\x04\x00\x00\x00\x01") + frame(http2.FrameHeaders, ended, 3, getBlock) + frame(http2.FrameContinuation, whole, 3, literal("cookie", "a")))

	listener, err := net.Listen("unix", filepath.Join(f.TempDir(), "s"))
	if err != nil {
		f.Fatal(err)
	}
	s, err := NewServer(listener, echo, newBudget(DefaultMemory), slog.New(slog.DiscardHandler))
	if err != nil {
		f.Fatal(err)
	}
	s.Serve()
	f.Cleanup(s.Close)
	f.Fuzz(func(t *testing.T, script string) {
		conn, err := net.Dial("unix", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		sent := bytes.NewBufferString(http2.ClientPreface)
		frames := h2frames.NewFramer(sent, conn, h2frames.NewDecoder(), 1<<20)
		frames.WriteSettings()
		for len(script) >= 4 {
			end := min(len(script), 4+int(script[3]))
			frames.WriteRawFrame(http2.FrameType(script[0]), http2.Flags(script[1]), uint32(script[2]), []byte(script[4:end]))
			script = script[end:]
		}
		last := [8]byte([]byte("the last"))
		frames.WritePing(false, last)
		go conn.Write(sent.Bytes())
		for ended := map[uint32]bool{}; ; {
			got, err := frames.ReadFrame()
			if _, isNet := err.(net.Error); err == io.EOF || isNet && !err.(net.Error).Timeout() {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			switch head := got.Header(); got := got.(type) {
			case *http2.MetaHeadersFrame, *http2.DataFrame:
				if ended[head.StreamID] {
					t.Fatalf("%v follows its stream's end", head)
				}
				ended[head.StreamID] = head.Flags.Has(http2.FlagDataEndStream)
			case *http2.PingFrame:
				if got.Data == last {
					conn.(*net.UnixConn).CloseWrite()
				}
			}
		}
		conn.Close()
		for began := time.Now(); s.budget.held.Load() != 0 || s.connections() != 0; time.Sleep(20 * time.Microsecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%d bytes are still held", s.budget.held.Load())
			}
		}
	})
}

// A client may leave once it has its answer, which a server may give before it has read the request.
func TestABodyThatHasArrivedWholeOutlastsItsStream(t *testing.T) {
	for _, whole := range []bool{true, false} {
		read := make(chan string)
		f := frameTo(t, serve(t, func(x *Exchange) {
			<-x.hangUp.ctx.Done()
			body, err := io.ReadAll(x.in)
			read <- fmt.Sprint(string(body), " ", err)
		}), 1<<20)
		f.head(1, postBlock, false)
		f.WriteData(1, whole, []byte("order"))
		f.WriteRSTStream(1, http2.ErrCodeCancel)
		if got := <-read; (got == "order <nil>") != whole {
			t.Errorf("of a body that is whole (%v), it read %q", whole, got)
		}
	}
}
