package wire

import (
	"bytes"
	"testing"
)

// A trickle is a socket that moves at most step bytes at a time.
type trickle struct {
	bytes.Buffer
	step int
}

func (s *trickle) Read(data, _ []byte) (int, int, error) {
	n, err := s.Buffer.Read(data[:min(len(data), s.step)])
	return n, 0, err
}

func (s *trickle) Write(data, _ []byte) (int, error) {
	return s.Buffer.Write(data[:min(len(data), s.step)])
}

func TestFramesSurviveAnySplit(t *testing.T) {
	sizes := []int{0, 1, BufferBytes - headerBytes, 3, BufferBytes, BufferBytes + 1, 5 * BufferBytes, 2}
	for _, step := range []int{1, 7, 4096, 1 << 20} {
		conn := NewConn(&trickle{step: step})
		for i, size := range sizes {
			if err := conn.Send(Kind(i), bytes.Repeat([]byte{byte(i)}, size)); err != nil {
				t.Fatal(err)
			}
		}
		for i, size := range sizes {
			if kind, payload, err := conn.Receive(size); err != nil || kind != Kind(i) || !bytes.Equal(payload, bytes.Repeat([]byte{byte(i)}, size)) {
				t.Fatalf("step %d, frame %d: kind %d, %d bytes, %v", step, i, kind, len(payload), err)
			}
		}
	}
}

func TestFrameSurvivesADeadlineInItsMiddle(t *testing.T) {
	sent, arrived := &trickle{step: 1 << 20}, &trickle{step: 1 << 20}
	want := bytes.Repeat([]byte("frame"), BufferBytes)
	if err := NewConn(sent).Send(Done, want); err != nil {
		t.Fatal(err)
	}
	conn := NewConn(arrived)
	for _, bytes := range []int{2, headerBytes, BufferBytes} {
		arrived.Buffer.Write(sent.Next(bytes))
		if _, _, err := conn.Receive(len(want)); err == nil {
			t.Fatal("part of a frame was received")
		}
	}
	arrived.Buffer.Write(sent.Bytes())
	if kind, payload, err := conn.Receive(len(want)); err != nil || kind != Done || !bytes.Equal(payload, want) {
		t.Errorf("kind %d, %d bytes, %v", kind, len(payload), err)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte("\x10\x02\x00\x00\x00hi\x10\xff\xff\xff\xff"), uint8(3))
	f.Fuzz(func(t *testing.T, stream []byte, step uint8) {
		const limit = 2 * BufferBytes
		in, out := NewConn(&trickle{*bytes.NewBuffer(stream), int(step) + 1}), &trickle{step: limit}
		for echo := NewConn(out); ; {
			kind, payload, err := in.Receive(limit)
			if err != nil || echo.Send(kind, payload) != nil {
				break
			}
		}
		if !bytes.HasPrefix(stream, out.Bytes()) {
			t.Error("the frames are not what was sent")
		}
	})
}
