package policy

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/standby"
)

// Standby says what idle nodes hold when a run starts. The zero value means
// StandbyEvicted. A pointer to one is a flag's value.
type Standby string

const (
	StandbyOn      Standby = "on"      // the product as shipped, left to itself until it is at rest
	StandbyEvicted Standby = "evicted" // touched memory, with nothing of the scenario's functions in it
	StandbyOff     Standby = "off"     // no standby memory
)

// With StandbyOn a fleet is at rest once nothing has changed for StandbyQuiet,
// which must outlast any pause between two copies that nodes make unasked. It
// gets StandbyPatience to come to that.
const StandbyQuiet, StandbyPatience = 5 * time.Second, 2 * time.Minute

func (s Standby) String() string { return string(cmp.Or(s, StandbyEvicted)) }
func (s Standby) Type() string   { return "mode" }

func (s *Standby) Set(text string) error {
	switch *s = Standby(text); *s {
	case StandbyOn, StandbyEvicted, StandbyOff:
		return nil
	}
	return errors.New("choose from on, evicted and off")
}

// NodeFlags tell a real node its limits, alike on one machine and on many.
func (p Policy) NodeFlags(fleet scenario.Fleet, mode Standby) []string {
	flags := []string{fmt.Sprint("--room=", fleet.InstancesPerNode), fmt.Sprint("--slots=", fleet.LinkSlots)}
	if !p.Staged { // staged images cost a rival no memory
		flags = append(flags, fmt.Sprint("--memory-limit-mb=", fleet.NodeMemoryMB))
	}
	switch {
	case mode == StandbyOff:
		return append(flags, "--reserve-mb=0")
	case mode != StandbyOn || p.Staged:
		return append(flags, fmt.Sprint("--reserve-mb=", StandbyMB(fleet)))
	}
	return append(flags, fmt.Sprint("--standby-mb=", StandbyMB(fleet)), fmt.Sprint("--disk-cache-mb=", DiskCacheMB(fleet)))
}

// StandbyMB is a node's limit in its flag's unit, 2^20 bytes. A scenario's is 10^6.
func StandbyMB(fleet scenario.Fleet) int64 {
	if fleet.StandbyMB == nil {
		return standby.DefaultMB
	}
	return int64(*fleet.StandbyMB) * 1e6 >> 20
}

// DiskCacheMB is the same for its disk cache.
func DiskCacheMB(fleet scenario.Fleet) int64 { return int64(fleet.DiskCacheMB) * 1e6 >> 20 }
