package cores

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fs2"
	"golang.org/x/sys/unix"
)

// tick is the unit of the times in /proc.
const tick = 10 * time.Millisecond

// A Machine is the processors that this process and its children may use: those of its affinity, within any cgroup's quota.
type Machine struct {
	stat    string // the path of /proc/stat
	allowed unix.CPUSet
	group   string  // the cgroup with the tightest quota, if that is below allowed
	count   float64 // cores

	last reading
}

type reading struct {
	at         time.Time
	idle, used time.Duration // of the allowed processors, and by the group
	throttled  int64
}

// ThisMachine finds the process's limits. They are not looked at again.
func ThisMachine() *Machine {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // fails only beyond 1,024 processors
	return newMachine("/proc/stat", allowed, ownGroup())
}

func newMachine(stat string, allowed unix.CPUSet, group string) *Machine {
	m := &Machine{stat: stat, allowed: allowed, count: float64(cmp.Or(allowed.Count(), all))}
	for ; len(group) > 1; group = filepath.Dir(group) {
		var quota, period float64
		limit := cmp.Or(read(group+"/cpu.max"), read(group+"/cpu.cfs_quota_us")+read(group+"/cpu.cfs_period_us"))
		if _, err := fmt.Sscan(limit, &quota, &period); err == nil && quota > 0 && quota/period < m.count {
			m.group, m.count = group, quota/period
		}
	}
	return m
}

func ownGroup() string {
	if !cgroups.IsCgroup2UnifiedMode() {
		folder, _ := cgroups.GetOwnCgroupPath("cpu") // without one there is no quota
		return folder
	}
	groups, _ := cgroups.ParseCgroupFile("/proc/self/cgroup") // likewise
	return filepath.Join(fs2.UnifiedMountpoint, groups[""])
}

// Count is how many cores there are. A quota can make it a fraction.
func (m *Machine) Count() float64 { return m.count }

// ID is the same for processes that compete for the same cores.
func (m *Machine) ID() string {
	var group unix.Stat_t
	_ = unix.Stat(m.group, &group) // containers see their different groups under one path
	same := fmt.Append(nil, read("/proc/sys/kernel/random/boot_id"), m.allowed, group.Ino)
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(same))
}

// Idle returns the cores that nobody has used since the last call. The first call counts all.
func (m *Machine) Idle(now time.Time) float64 {
	before := m.last
	m.last = m.read(now)
	if before.at.IsZero() || m.last.idle == 0 {
		return m.count
	}
	if m.last.throttled > before.throttled {
		return 0
	}
	span := float64(now.Sub(before.at))
	return max(0, min(float64(m.last.idle-before.idle)/span, m.count-float64(m.last.used-before.used)/span))
}

func (m *Machine) read(now time.Time) reading {
	r := reading{at: now}
	for line := range strings.Lines(read(m.stat)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		const idle, waitingForDisk = 4, 5
		fields := strings.Fields(line)
		if cpu, err := strconv.Atoi(fields[0][len("cpu"):]); err == nil && m.allowed.IsSet(cpu) {
			r.idle += time.Duration(number(fields, idle)+number(fields, waitingForDisk)) * tick
		}
	}
	if m.group == "" {
		return r
	}
	r.used = time.Duration(number(strings.Fields(read(m.group+"/cpuacct.usage")), 0))
	for line := range strings.Lines(read(m.group + "/cpu.stat")) {
		switch fields := strings.Fields(line); fields[0] {
		case "usage_usec":
			r.used = time.Duration(number(fields, 1)) * time.Microsecond
		case "nr_throttled":
			r.throttled = number(fields, 1)
		}
	}
	return r
}

// read returns nothing for a file that this kernel does not have, or whose process has ended.
func read(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

// number is 0 for a field that is missing.
func number(fields []string, at int) (n int64) {
	if at < len(fields) {
		n, _ = strconv.ParseInt(fields[at], 10, 64)
	}
	return n
}
