package plan

import (
	"reflect"
	"testing"

	"github.com/forktree/forktree/internal/plan/room"
)

func TestRoomsCostFewBytesAndAQuietOneNone(t *testing.T) {
	report := func(step int64) *Message {
		state := room.State{
			Mark:   room.Mark{Seen: 2e8 + 9e4*step, Issued: 1e7, Called: 4e6 + 3300*step},
			Closed: true, Speed: 33000.1 + float32(step), Pace: 131072, Admitting: 32000.1 + float32(step), Knocking: 41000.1 + float32(step), AtDoor: 9000 + int(step), Nodes: 800,
		}
		tally := room.Tally{Drawn: 12500, Polls: 2e5 + 90*step, Admitted: 5000 + 4*step, Returned: 5000 + 4*step, TurnedAway: 900 + step, Bounced: 800 + step, Served: 1e4 + 8*step}
		return &Message{Report: &Report{Beat: Beat{Rooms: []room.Word{{Function: "shop", State: state, Tally: tally, Active: 170 + int(step), Nodes: 1}}}}}
	}
	here, there := NewCodec(1), NewCodec(2)
	send := func(m *Message) (bytes int) {
		payload := here.Encode("there", m)
		if got, _, err := there.Decode("here", payload); err != nil || !reflect.DeepEqual(got.Report.Rooms, m.Report.Rooms) {
			t.Fatalf("got %+v, %v", got, err)
		}
		return len(payload)
	}
	named := send(report(0))
	if _, _, err := here.Decode("there", there.Encode("here", &Message{Probe: &Probe{}})); err != nil {
		t.Fatal(err)
	}
	send(&Message{Report: &Report{}})
	none := send(&Message{Report: &Report{}})
	send(report(0))
	busy, quiet := send(report(1))-none, send(report(1))-none
	if t.Log(named, busy, quiet); named > 400 || busy > 64 || quiet > 0 {
		t.Errorf("a room takes %d bytes with names, and packed %d, or %d if it is quiet", named, busy, quiet)
	}
}
