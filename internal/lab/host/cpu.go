package host

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// ticksPerSecond is USER_HZ, which Linux fixes for all of /proc.
const ticksPerSecond = 100

// A CPUMeter adds up CPU time by kind of process. A process that is about to
// die must be read first; it then keeps its last reading.
type CPUMeter struct {
	Generators []int // their pids; set before the first Read

	mu        sync.Mutex
	nodes     map[int]nodeTicks // by process group
	generated map[int]int64
	strangers map[int]int // how often each other process has been looked at
}

type nodeTicks struct{ node, etcd, instances int64 }

// A CPUReading is in ticks since each process, or the machine, started.
type CPUReading struct {
	at      time.Time
	byKind  map[string]int64
	byGroup map[int]nodeTicks
	cores   coreTicks
}

// coreTicks are those of the cores that this process may use.
type coreTicks struct {
	count                        int
	worked, disk, withheld, idle int64
}

func (c coreTicks) busy() int64 { return c.worked + c.withheld }
func (c coreTicks) all() int64  { return c.busy() + c.disk + c.idle }

// Read takes the running nodes' process groups.
func (m *CPUMeter) Read(groups []int) CPUReading {
	m.mu.Lock()
	defer m.mu.Unlock()
	fresh := map[int]nodeTicks{}
	for _, group := range groups {
		if stat, ok := readProcess(group); ok {
			fresh[group] = nodeTicks{node: stat.own, instances: stat.reaped}
		}
	}
	if len(fresh) > 0 {
		m.addMembers(fresh)
	}
	if m.nodes == nil {
		m.nodes, m.generated = map[int]nodeTicks{}, map[int]int64{}
	}
	for group, ticks := range fresh { // a reading that meets a node's death lacks some of its processes
		last := m.nodes[group]
		m.nodes[group] = nodeTicks{ticks.node, max(ticks.etcd, last.etcd), max(ticks.instances, last.instances)}
	}
	var generated int64
	for _, pid := range m.Generators {
		if stat, ok := readProcess(pid); ok {
			m.generated[pid] = stat.own
		}
		generated += m.generated[pid]
	}
	harness, _ := readProcess(os.Getpid())
	reading := CPUReading{at: time.Now(), byGroup: maps.Clone(m.nodes), cores: readCores(), byKind: map[string]int64{"generator": generated, "harness": harness.own}}
	for _, ticks := range m.nodes {
		reading.byKind["nodes"] += ticks.node
		reading.byKind["etcd"] += ticks.etcd
		reading.byKind["instances"] += ticks.instances
	}
	return reading
}

// addMembers adds each group's processes to its leader. Placing a process is dear, so one that has twice been of no group
// is passed over. Once is not enough: it may have been between its fork and its joining a group.
func (m *CPUMeter) addMembers(groups map[int]nodeTicks) {
	entries, _ := os.ReadDir("/proc")
	strangers := map[int]int{}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		group := -1
		if m.strangers[pid] < 2 {
			group = GroupOf(pid)
		}
		ticks, ours := groups[group]
		if !ours {
			if _, known := m.nodes[group]; !known {
				strangers[pid] = m.strangers[pid] + 1
			}
			continue
		}
		stat, _ := readProcess(pid)
		switch command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); {
		case pid == group:
		case len(command) == 0: // it is ending, and no longer says what it was
		case bytes.HasPrefix(command, []byte("forktree-etcd")): // the child in which a voter runs etcd
			ticks.etcd += stat.own
		default:
			ticks.instances += stat.own + stat.reaped
		}
		groups[group] = ticks
	}
	m.strangers = strangers
}

// Since returns seconds by kind of process, and how busy the machine was.
func (r CPUReading) Since(earlier CPUReading) (seconds map[string]float64, busyPct float64) {
	seconds = map[string]float64{}
	busy := r.cores.busy() - earlier.cores.busy()
	others := busy
	for kind, ticks := range r.byKind {
		seconds[kind] = float64(ticks-earlier.byKind[kind]) / ticksPerSecond
		others -= ticks - earlier.byKind[kind]
	}
	seconds["other"] = float64(max(0, others)) / ticksPerSecond // whatever else the machine did
	return seconds, 100 * float64(busy) / float64(max(1, r.cores.all()-earlier.cores.all()))
}

// CPUSeconds is what a process has used, without its children.
func CPUSeconds(pid int) float64 {
	stat, _ := readProcess(pid)
	return float64(stat.own) / ticksPerSecond
}

// GroupOf returns a process's group, or -1. A server of the process runtime has a session
// of its own, and counts with its warden, which is the first process of its namespace.
func GroupOf(pid int) int {
	namespace := func(pid int) string {
		name, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", pid)) // "" if it has ended, or is another user's
		return name
	}
	if inner := namespace(pid); inner != "" && inner != namespace(os.Getpid()) {
		for stat, ok := readProcess(pid); ok && namespace(stat.parent) == inner; stat, ok = readProcess(pid) {
			pid = stat.parent
		}
	}
	group, _ := unix.Getpgid(pid)
	return group
}

// GroupRuns reports whether any process of a node's group has yet to end.
func GroupRuns(group int) bool {
	entries, _ := os.ReadDir("/proc")
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || GroupOf(pid) != group {
			return false
		}
		stat, exists := readProcess(pid)
		return exists && !stat.ended
	})
}

type processTicks struct {
	own, reaped int64
	parent      int
	ended       bool // it is a zombie, and all its threads are gone
}

func readProcess(pid int) (processTicks, bool) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	// The second field is the program's name, which may hold anything.
	fields := strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
	const state, parent, user, system, reapedUser, reapedSystem, threads = 0, 1, 11, 12, 13, 14, 17
	if err != nil || len(fields) <= threads {
		return processTicks{}, false
	}
	return processTicks{
		ended:  fields[state] == "Z" && ticksIn(fields[threads]) <= 1,
		parent: int(ticksIn(fields[parent])),
		own:    ticksIn(fields[user]) + ticksIn(fields[system]),
		reaped: ticksIn(fields[reapedUser]) + ticksIn(fields[reapedSystem]),
	}, true
}

// IdleSeconds is how long the cores that this process may use have been idle, together.
func IdleSeconds() float64 {
	cores := readCores()
	return float64(cores.idle+cores.disk) / ticksPerSecond
}

func readCores() (ticks coreTicks) {
	var allowed unix.CPUSet
	unix.SchedGetaffinity(0, &allowed)
	text, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		const idle, iowait, steal = 4, 5, 8
		fields := strings.Fields(line)
		if len(fields) <= steal || !strings.HasPrefix(fields[0], "cpu") {
			continue
		}
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !allowed.IsSet(core) {
			continue
		}
		ticks.count++
		for i := 1; i <= steal; i++ {
			switch i {
			case idle:
				ticks.idle += ticksIn(fields[i])
			case iowait:
				ticks.disk += ticksIn(fields[i])
			case steal:
				ticks.withheld += ticksIn(fields[i])
			default:
				ticks.worked += ticksIn(fields[i])
			}
		}
	}
	return ticks
}

func ticksIn(field string) int64 {
	ticks, _ := strconv.ParseInt(field, 10, 64)
	return ticks
}
