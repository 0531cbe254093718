package hostcall

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"strings"
	"time"
)

// One life cannot tell what its timers are for. A trial clone, whose clocks are moved
// ahead again and again, sees each loop go round many times. The node judges what it
// saw, and tells every later life.

// A Place is the guest's own name for a point in its program.
type Place uint64

// A Sighting is something that a trial clone saw in one round of its timers.
type Sighting struct {
	Place Place
	Kind  SightingKind
	Delay time.Duration // until the timer fires
	Due   time.Duration // when it does, since 1970; 0 for a ticker
	Name  string        // of the function that waits
}

// FrequentJobs is the Name of a sighting in a cron library that has no job by the time of day.
const FrequentJobs = "frequent-jobs"

// A SightingKind says what happened at a place.
type SightingKind uint8

// The kinds.
const (
	Paused SightingKind = iota + 1 // a timer was waited for in the middle of the round
	Rested                         // a timer is waited for at its end
	Called                         // a goroutine that began there made a call
	Ended                          // a timer there ended on a whole minute, and an exit then kept its loop from setting another
)

// AppendSighting appends one line.
func AppendSighting(dst []byte, s Sighting) []byte {
	return fmt.Appendln(dst, uint64(s.Place), uint8(s.Kind), int64(s.Delay), int64(s.Due), s.Name)
}

// ParseSightings leaves out the lines that it cannot read.
func ParseSightings(lines []byte) (all []Sighting) {
	for line := range strings.Lines(string(lines)) {
		var s Sighting
		if _, err := fmt.Sscan(line, &s.Place, &s.Kind, &s.Delay, &s.Due, &s.Name); err == nil {
			all = append(all, s)
		}
	}
	return all
}

// A Role is what a place is for.
type Role uint8

// The roles. A timer with neither of the first two may stand for a time of day, and never fires early.
const (
	Pause    Role = iota + 1 // a loop waits there within a round, as for jitter
	Interval                 // a loop waits there between two rounds
	Routine                  // goroutines that begin there make calls with no request to work on
	Keeper                   // goroutines that begin there can make no call, and start no other
)

// PlaceOfFunction is the place of a function that is known by its name.
func PlaceOfFunction(name string) Place {
	digest := fnv.New64a()
	digest.Write([]byte(name))
	return Place(digest.Sum64())
}

const roleBytes = 9

// AppendRoles appends each place in 8 bytes, and its role in one.
func AppendRoles(dst []byte, roles map[Place]Role) []byte {
	for place, role := range roles {
		dst = append(binary.LittleEndian.AppendUint64(dst, uint64(place)), byte(role))
	}
	return dst
}

// ParseRoles undoes AppendRoles.
func ParseRoles(encoded []byte) map[Place]Role {
	roles := map[Place]Role{}
	for ; len(encoded) >= roleBytes; encoded = encoded[roleBytes:] {
		roles[Place(binary.LittleEndian.Uint64(encoded))] = Role(encoded[roleBytes-1])
	}
	return roles
}
