// Package ram tells how much memory this process can have, by the machine and by either version of control groups.
package ram

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

var system = os.DirFS("/")

// Limit is the machine's memory in bytes, or less if a control group that the process is in allows less.
func Limit() int64 { return min(installed(), groupLimit(system)) }

// GroupLimit is Limit, and says whether a control group sets it.
func GroupLimit() (bytes int64, limited bool) {
	bytes = Limit()
	return bytes, bytes < installed()
}

func installed() int64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // fails only for a bad argument
	return int64(machine.Totalram) * int64(machine.Unit)
}

// bounded are the groups that had a limit at the first look.
var bounded = sync.OnceValue(func() []group {
	return slices.DeleteFunc(groups(system), func(g group) bool { return g.limit() >= installed() })
})

// Available returns how many more bytes the process can get without swapping or killing.
func Available() int64 { return available(system, bounded()) }

func available(root fs.FS, groups []group) int64 {
	bytes := int64(math.MaxInt64)
	if kib, ok := numberAfter(read(root, "proc/meminfo"), "MemAvailable:"); ok {
		bytes = kib << 10
	}
	for _, g := range groups {
		bytes = min(bytes, g.limit()-g.used())
	}
	return bytes
}

func groupLimit(root fs.FS) int64 {
	limit := int64(math.MaxInt64)
	for _, g := range groups(root) {
		limit = min(limit, g.limit())
	}
	return limit
}

// A version names the files of control groups.
type version struct{ mount, limit, usage, statPrefix, kills string }

var (
	legacy  = version{"sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_", "memory.oom_control"}
	unified = version{"sys/fs/cgroup", "memory.max", "memory.current", "", "memory.events.local"}
)

type group struct {
	root   fs.FS
	files  version
	folder string
}

// groups lists the process's own, and then its ancestors, which bind it too. Not all exist: a container sees its own as the root.
func groups(root fs.FS) (all []group) {
	for line := range strings.Lines(read(root, "proc/self/cgroup")) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, name, _ := strings.Cut(rest, ":")
		files := unified
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			files = legacy
		} else if controllers != "" {
			continue
		}
		for name = path.Join("/", name); ; name = path.Dir(name) {
			if all = append(all, group{root, files, path.Join(files.mount, name)}); name == "/" {
				break
			}
		}
	}
	return all
}

func (g group) read(file string) string { return read(g.root, path.Join(g.folder, file)) }

func (g group) limit() int64 {
	if bytes, ok := numberAfter(g.read(g.files.limit), ""); ok {
		return bytes
	}
	return math.MaxInt64
}

// used leaves out the files that are only cached.
func (g group) used() int64 {
	all, _ := numberAfter(g.read(g.files.usage), "")
	stat := "\n" + g.read("memory.stat")
	active, _ := numberAfter(stat, "\n"+g.files.statPrefix+"active_file ")
	inactive, _ := numberAfter(stat, "\n"+g.files.statPrefix+"inactive_file ")
	return max(0, all-active-inactive)
}

// read returns nothing for a file that this kernel or group does not have.
func read(root fs.FS, name string) string {
	text, _ := fs.ReadFile(root, name)
	return string(text)
}

func numberAfter(text, label string) (n int64, ok bool) {
	_, rest, _ := strings.Cut(text, label)
	for word := range strings.FieldsSeq(rest) {
		n, err := strconv.ParseInt(word, 10, 64)
		return n, err == nil
	}
	return 0, false
}
