package agent

import (
	"github.com/forktree/forktree/internal/plan/room"
)

// Rooms are a node's waiting rooms. Their words ride on the four periodic messages.
type Rooms interface {
	Tell(link room.Link) []room.Word
	Hear(from string, link room.Link, words []room.Word)
	// Busy reports whether buyers wait in any.
	Busy() bool
}

// SetRooms gives the agent its node's.
func (a *Agent) SetRooms(rooms Rooms) { a.rooms = rooms }

type noRooms struct{}

func (noRooms) Tell(room.Link) []room.Word          { return nil }
func (noRooms) Hear(string, room.Link, []room.Word) {}
func (noRooms) Busy() bool                          { return false }
