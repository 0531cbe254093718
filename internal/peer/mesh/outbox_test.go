package mesh

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"
)

// drain returns the notes, calls and replies that the peer would get, in order.
func drain(t *testing.T, o *outbox) (frames []frame) {
	var wire []byte
	for !o.empty() {
		wire = o.take(wire)
	}
	r := frameReader{in: bufio.NewReader(bytes.NewReader(wire))}
	for {
		if _, err := r.in.Peek(1); err != nil {
			return frames
		}
		if f, err := r.next(); err != nil {
			t.Fatal(err)
		} else if f.kind < kindLong {
			frames = append(frames, f)
		}
	}
}

func TestPartsArriveWholeWhereverPiecesCutThem(t *testing.T) {
	payload := make([]byte, 3*turnBytes)
	rand.Read(payload)
	edges := []int{0, 1, turnBytes - 1, turnBytes, turnBytes + 1, 2 * turnBytes, 3 * turnBytes}
	for i, size := range edges {
		for _, cut := range edges[:i+1] {
			var o outbox
			o.add(&message{kind: kindCall, id: 7, parts: [][]byte{payload[:cut], payload[cut:size]}})
			if got := drain(t, &o); len(got) != 1 || got[0].kind != kindCall || got[0].id != 7 || !bytes.Equal(got[0].payload, payload[:size]) {
				t.Errorf("%d bytes, cut at %d, did not arrive as they were sent", size, cut)
			}
		}
	}
}

func TestACallThatEndsAsNotSentIsNeverSent(t *testing.T) {
	for _, size := range []int{1, 2 * turnBytes} {
		var o outbox
		c := &call{message: message{kind: kindCall, parts: [][]byte{make([]byte, size)}}}
		c.ended.Add(1)
		o.add(&c.message)
		c.fail()
		if got := drain(t, &o); !errors.Is(c.err, ErrNotSent) || len(got) > 0 {
			t.Errorf("a call of %d bytes ended with %v, and %d frames were sent", size, c.err, len(got))
		}
	}
}

func TestNotesAndPingsPassAFullOutbox(t *testing.T) {
	var o outbox
	for _, payload := range [][]byte{make([]byte, 1<<10), make([]byte, 1<<20)} {
		for o.add(newMessage(kindCall, 0, payload)) {
		}
	}
	if !o.swamped() || !o.add(newMessage(kindReply, 0, nil)) {
		t.Error("a full outbox must take the replies that it owes, and ask for no more")
	}
	o.add(newMessage(kindPing, 0, nil))
	o.add(newMessage(kindNote, 0, nil))
	if got := drain(t, &o); got[0].kind != kindPing || got[1].kind != kindNote {
		t.Errorf("frames of kinds %d and %d went first", got[0].kind, got[1].kind)
	}
}

func TestOneClientsLargeRepliesHoldUpNoOthers(t *testing.T) {
	const bot, buyer = 1, 2
	var o outbox
	add := func(client, id uint64) {
		m := newMessage(kindReply, id, make([]byte, 2*turnBytes))
		m.client = client
		o.add(m)
	}
	for id := range uint64(5) {
		add(bot, id)
	}
	add(buyer, 10)
	add(buyer, 11)
	if !o.long.has(buyer) || o.long.has(buyer+1) {
		t.Error("the lane is wrong about whose replies it has")
	}
	var order []uint64
	for _, f := range drain(t, &o) {
		order = append(order, f.id)
	}
	if want := []uint64{0, 1, 10, 2, 11, 3, 4}; !slices.Equal(order, want) {
		t.Errorf("the replies went in the order %v, want %v", order, want)
	}
}
