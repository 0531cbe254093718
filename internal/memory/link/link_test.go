package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
)

// Whole forks are tested in package depot. These tests face one end of a
// connection with a peer that misbehaves.

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serverOf(t testing.TB, img *image.Image) *Server {
	s := &Server{Slots: NewSlots(1, nil), Find: func(snapshot.ID) (Stock, func(error)) { return FromImage(img), func(error) {} }}
	t.Cleanup(s.Close)
	return s
}

func listen(t testing.TB, serve func(net.Conn, string)) (addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go serve(conn, "child")
		}
	}()
	return l.Addr().String()
}

// tcpClient takes nodes' names for their addresses.
func tcpClient() *Client {
	return &Client{Slots: NewSlots(1, nil), Dial: func(ctx context.Context, addr string, _ bool) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
}

// saying returns a parent that answers every hello with the same bytes.
func saying(b []byte) func(net.Conn, string) {
	return func(conn net.Conn, _ string) {
		defer conn.Close()
		if _, err := readHello(conn); err == nil {
			conn.Write(b)
			io.Copy(io.Discard, conn)
		}
	}
}

func sealed(t testing.TB, f *imagetest.Feeder, i int) []byte {
	b, err := f.Sealed.AppendChunk(nil, i)
	check(t, err)
	return b
}

func TestLyingParentIsLeft(t *testing.T) {
	contents, memory := imagetest.Synthetic(1, 1<<20, 0.5)
	otherContents, _ := imagetest.Synthetic(2, 1<<20, 0.5)
	honest := listen(t, serverOf(t, imagetest.New(t, contents)).Serve)
	good := sealed(t, imagetest.Empty(t, contents), 5)
	flipped := slices.Clone(good)
	flipped[len(flipped)-1] ^= 1
	for lie, frame := range map[string][]byte{
		"a flipped bit":    appendFrame(nil, frameChunk, flipped),
		"a short chunk":    appendFrame(nil, frameChunk, good[:len(good)/2]),
		"another snapshot": appendFrame(nil, frameChunk, sealed(t, imagetest.Empty(t, otherContents), 5)),
		"a huge frame":     {byte(frameChunk), 0xff, 0xff, 0xff, 0xff},
		"an unknown frame": appendFrame(nil, 99),
	} {
		t.Run(lie, func(t *testing.T) {
			liar := listen(t, saying(append(appendFrame(nil, frameAccept), frame...)))
			img := imagetest.Empty(t, contents).Image
			client := tcpClient()
			client.Holders = func(snapshot.ID) []string { return []string{honest} }
			fetch := client.NewFetch(img.Manifest(), source.Feed{Stripes: [][]string{{liar}}}, img)
			var news []source.Action
			fetch.OnNews = func(a source.Action) { news = append(news, a) }
			check(t, fetch.Run(t.Context()))

			got := make([]byte, len(memory))
			_, err := img.MemoryFile().ReadAt(got, 0)
			check(t, err)
			if !bytes.Equal(got, memory) || len(news) == 0 || news[0].Node != liar {
				t.Errorf("the image is wrong, or the liar was not left: %+v", news)
			}
		})
	}
}

func TestParentOffersWhatItGainsAndSendsEachAskOnce(t *testing.T) {
	contents, _ := imagetest.Synthetic(1, 1<<20, 0.5)
	parent := imagetest.Empty(t, contents)
	parent.Feed(9)
	conn, err := net.Dial("tcp", listen(t, serverOf(t, parent.Image).Serve))
	check(t, err)
	defer conn.Close()
	_, err = conn.Write(hello{role: source.Bulk}.marshal())
	check(t, err)

	var offered, got []int
	readUntil := func(enough func() bool) error {
		for buf := make([]byte, snapshot.MaxSealedSize); !enough(); {
			kind, body, err := readFrame(conn, buf)
			if err != nil {
				return err
			}
			if kind == frameChunk {
				c, err := parent.Image.Manifest().Open(body)
				check(t, err)
				got = append(got, c.Index)
			} else if kind == frameHas {
				for _, w := range parseWords(body) {
					offered = slices.AppendSeq(offered, w.Chunks())
				}
			} else {
				conn.Write(appendFrame(nil, frameBeat))
			}
		}
		return nil
	}
	check(t, readUntil(func() bool { return len(offered) == 1 }))
	for _, i := range []int{3, 4, 5, 7} {
		parent.Feed(i)
	}
	check(t, readUntil(func() bool { return len(offered) == 5 }))
	_, err = conn.Write(slices.Concat(appendWant(nil, 9, 1), appendWant(nil, 4, 2), appendWant(nil, 9, 1), appendWant(nil, 7, 1)))
	check(t, err)
	check(t, readUntil(func() bool { return len(got) == 4 }))
	if !slices.Equal(offered, []int{9, 3, 4, 5, 7}) || !slices.Equal(got, []int{9, 4, 5, 7}) {
		t.Errorf("chunks %v were offered, and %v sent", offered, got)
	}

	// One that is asked for ahead is sent when it comes, and holds up no other.
	_, err = conn.Write(slices.Concat(appendWant(nil, 6, 1), appendWant(nil, 3, 1)))
	check(t, err)
	check(t, readUntil(func() bool { return len(got) == 5 }))
	parent.Feed(6)
	check(t, readUntil(func() bool { return len(got) == 6 }))
	if !slices.Equal(got[4:], []int{3, 6}) {
		t.Errorf("chunks %v were sent", got)
	}
}

func TestStreamsAreBounded(t *testing.T) {
	s := &Server{}
	var giveBack func()
	for range MaxStreams {
		giveBack, _ = s.admit(source.Bulk)
	}
	if over, cause := s.admit(source.Bulk); over != nil || cause != source.Busy {
		t.Fatal("admitted one stream too many")
	}
	giveBack()
	if again, _ := s.admit(source.Bulk); again == nil {
		t.Error("a stream's place was not given back")
	}
}

func TestSlotsAreNeverOverdrawn(t *testing.T) {
	slots := NewSlots(3, nil)
	var takers sync.WaitGroup
	for range 16 {
		takers.Go(func() {
			for range 1000 {
				if giveBack, ok := slots.take(); ok {
					giveBack()
					giveBack()
				}
			}
		})
	}
	takers.Wait()
	if used, free, peak := slots.Count(); used != 0 || free != 3 || peak > 3 {
		t.Errorf("used %d, free %d, peak %d", used, free, peak)
	}
}

// A scripted connection reads fixed bytes and discards what is written.
type scripted struct {
	net.Conn
	io.Reader
}

func (s scripted) Read(p []byte) (int, error)     { return s.Reader.Read(p) }
func (scripted) Write(p []byte) (int, error)      { return len(p), nil }
func (scripted) Close() error                     { return nil }
func (scripted) SetDeadline(time.Time) error      { return nil }
func (scripted) SetReadDeadline(time.Time) error  { return nil }
func (scripted) SetWriteDeadline(time.Time) error { return nil }

func FuzzServer(f *testing.F) {
	contents, _ := imagetest.Synthetic(1, 1<<16, 0)
	parent := imagetest.Empty(f, contents)
	parent.Feed(1)
	server := serverOf(f, parent.Image)
	for _, role := range roles {
		f.Add(appendWant(appendWant(hello{role: role, peer: true}.marshal(), 1, 1), 1, 2))
	}
	f.Fuzz(func(t *testing.T, fromChild []byte) {
		server.Serve(scripted{Reader: bytes.NewReader(fromChild)}, "child")
		if used, _, _ := server.Slots.Count(); used > 0 || server.streams > 0 {
			t.Error("a slot or a stream leaked")
		}
	})
}

func FuzzFetch(f *testing.F) {
	contents, _ := imagetest.Synthetic(1, 1<<16, 0)
	truth := imagetest.Empty(f, contents)
	const small = 2 // the code's last chunk
	good := sealed(f, truth, small)
	f.Add(appendFrame(appendFrame(appendFrame(nil, frameBeat), frameAccept), frameChunk, good))
	f.Add(refusalFrame(source.NoSlot))
	for _, kind := range []frameType{frameHas, frameClaimed, frameWorkingSet, frameReads} {
		news := appendWords(nil, kind, []source.Word{{Index: 0, Bits: 1<<63 | 7}, {Index: 9, Bits: 1}})
		f.Add(slices.Concat(news, appendFrame(nil, frameAccept), news))
	}
	f.Fuzz(func(t *testing.T, fromParent []byte) {
		img, err := image.New(truth.Image.Manifest())
		check(t, err)
		defer img.Close()
		client := &Client{Slots: NewSlots(1, nil), Dial: func(context.Context, string, bool) (net.Conn, error) {
			return scripted{Reader: bytes.NewReader(fromParent)}, nil
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Millisecond)
		defer cancel()
		feed := source.Feed{Stripes: [][]string{{"parent"}, {}}, Peers: []string{"peer"}, Lazy: []string{"parent"}}
		if err := client.NewFetch(img.Manifest(), feed, img).Run(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Run: %v", err)
		}
		if img.Count() > 0 && !bytes.Contains(fromParent, good) {
			t.Error("a chunk that was never sealed reached the image")
		}
		if used, _, _ := client.Slots.Count(); used > 0 {
			t.Error("the slot leaked")
		}
	})
}
