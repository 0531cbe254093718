package node

import (
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/telemetry/metrics"
)

// roomPort implements agent.Rooms, on the loop.
type roomPort struct{ *loop }

func (p roomPort) Tell(link room.Link) (words []room.Word) {
	for _, w := range p.gateway.WaitingRooms() {
		if f := p.function(w.Function()); f != nil && link == room.NodeToPlanner {
			p.survey(w, f)
		}
		words = append(words, w.Tell(link))
	}
	return words
}

// survey tells a room what the node knows of its function, and of those that the function calls.
func (p roomPort) survey(w *gateway.WaitingRoom, f *function) {
	var capacity float64
	outlook := f.rules.Outlook()
	most := min(f.record.Spec.Quota, outlook.FleetRoom)
	if outlook.Service > 0 {
		capacity = float64(most) / outlook.Service.Seconds()
	}
	var callees []gateway.Callee
	for reached, at := []*function{f}, 0; at < len(reached); at++ {
		for _, name := range reached[at].record.Spec.Calls {
			if callee := p.function(name); callee != nil && !slices.Contains(reached, callee) {
				reached = append(reached, callee)
				callees = append(callees, gateway.Callee{Function: callee.front, Growing: callee.rules.Outlook().Starting > 0})
			}
		}
	}
	w.Survey(p.fleet.Size(), capacity, outlook.Running() >= max(1, most), callees)
}

func (p roomPort) Hear(from string, link room.Link, words []room.Word) {
	rooms := p.gateway.WaitingRooms()
	for i := range words {
		byName := func(w *gateway.WaitingRoom, name string) int { return strings.Compare(w.Function(), name) }
		if at, found := slices.BinarySearchFunc(rooms, words[i].Function, byName); found {
			rooms[at].Hear(from, link, &words[i])
		}
	}
}

func (p roomPort) Busy() bool {
	return slices.ContainsFunc(p.gateway.WaitingRooms(), (*gateway.WaitingRoom).Busy)
}

func gatherWaitingRoom(sink metrics.Sink, f *function) {
	outlook, counters := f.front.Room(), f.front.RoomCounters()
	if !outlook.On {
		return
	}
	sink.Gauge("waiting_buyers", "Buyers in the waiting room, in the whole fleet.", float64(outlook.Waiting))
	sink.Gauge("waiting_expected_seconds", "How long a buyer who came now would wait; 0 if not at all, or if nobody can tell.", outlook.Wait.Seconds())
	sink.Gauge("waiting_active_buyers", "Buyers with a pass, in the whole fleet.", float64(outlook.Active))
	sink.Counter("waiting_places_total", "Places in the queue that this node has given.", counters.Queued)
	sink.Counter("waiting_answers_total", "Times that this node has told a buyer to wait.", counters.Polls)
	sink.Durations("waiting_duration_seconds", "How long the buyers had waited whom this node has admitted.", counters.Admitted, counters.Waited, counters.Within)
}
