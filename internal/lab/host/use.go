package host

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
)

// A CPUUse shares out a span of the cores' time, in seconds.
type CPUUse struct {
	Instances float64 `json:"instances,omitempty"`
	Nodes     float64 `json:"nodes,omitempty"` // with etcd
	Lab       float64 `json:"lab,omitempty"`
	Other     float64 `json:"other,omitempty"` // the kernel's own work, such as sending, and other programs
	Disk      float64 `json:"disk,omitempty"`  // idle, while some task waited for the disk
	Withheld  float64 `json:"withheld,omitempty"`
	Idle      float64 `json:"idle,omitempty"`
}

// Add takes in another span, or other cores.
func (u *CPUUse) Add(more CPUUse) {
	*u = CPUUse{
		u.Instances + more.Instances, u.Nodes + more.Nodes, u.Lab + more.Lab, u.Other + more.Other,
		u.Disk + more.Disk, u.Withheld + more.Withheld, u.Idle + more.Idle,
	}
}

// All is the span times the cores.
func (u CPUUse) All() float64 {
	return u.Instances + u.Nodes + u.Lab + u.Other + u.Disk + u.Withheld + u.Idle
}

func seconds(ticks int64) float64 { return float64(ticks) / ticksPerSecond }

// UseSince shares out the time since an earlier reading. Processes and cores are counted apart, and the counts
// overlap a little, so Other may be below 0.
func (r CPUReading) UseSince(earlier CPUReading) CPUUse {
	gain := func(kind string) int64 { return r.byKind[kind] - earlier.byKind[kind] }
	u := CPUUse{
		Instances: seconds(gain("instances")),
		Nodes:     seconds(gain("nodes") + gain("etcd")),
		Lab:       seconds(gain("generator") + gain("harness")),
		Disk:      seconds(r.cores.disk - earlier.cores.disk),
		Withheld:  seconds(r.cores.withheld - earlier.cores.withheld),
		Idle:      seconds(r.cores.idle - earlier.cores.idle),
	}
	// The kernel times a core's idleness, but only samples its work.
	u.Other = seconds(int64(math.Round(ticksPerSecond * (r.at.Sub(earlier.at).Seconds()*float64(r.cores.count) - u.All()))))
	return u
}

// GroupSeconds is what one node and its instances have used so far.
func (r CPUReading) GroupSeconds(group int) float64 {
	ticks := r.byGroup[group]
	return seconds(ticks.node + ticks.etcd + ticks.instances)
}

// Follow reads the meter from one moment to another, and returns the use of each span of the given length.
func (m *CPUMeter) Follow(ctx context.Context, from, to time.Time, span time.Duration, groups func() []int) (spans []CPUUse) {
	poll.Sleep(ctx, time.Until(from))
	before := m.Read(groups())
	for at := from.Add(span); !at.After(to) && poll.Sleep(ctx, time.Until(at)); at = at.Add(span) {
		after := m.Read(groups())
		spans, before = append(spans, after.UseSince(before)), after
	}
	return spans
}

// QueuedSeconds is how long a process's threads have been ready to run and had no core, together.
func QueuedSeconds(pid int) float64 {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	var total time.Duration
	for _, thread := range threads {
		var ran, queued time.Duration
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/schedstat", pid, thread.Name()))
		if _, err := fmt.Sscan(string(text), &ran, &queued); err == nil {
			total += queued
		}
	}
	return total.Seconds()
}
