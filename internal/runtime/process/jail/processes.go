package jail

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/procfile"
)

// processes returns the folders under /proc of all but the warden.
func (c *Cell) processes() (folders []string) {
	for _, pid := range c.PIDs() {
		folders = append(folders, c.Path("/proc/"+strconv.Itoa(pid)))
	}
	return folders
}

// list returns the names in a folder, or none if its process has ended.
func list(folder string) []string {
	dir, err := procfile.Anywhere.Open(folder)
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Names()
	return names
}

// read returns a file of /proc, or nothing if its process has ended.
func read(folder, name string) string {
	text, _ := procfile.Anywhere.Read(filepath.Join(folder, name))
	return text
}

// CompiledBytes is the resident memory of the cell's processes that can be run and is
// no file's, which is where a just-in-time compiler puts its code.
func (c *Cell) CompiledBytes() (total int64) {
	for _, process := range c.processes() {
		compiled := false
		for line := range strings.Lines(read(process, "smaps")) {
			const access, inode, name = 1, 4, 5 // the fields of a mapping's first line
			if fields := strings.Fields(line); len(fields) > inode && !strings.HasSuffix(fields[0], ":") {
				compiled = strings.Contains(fields[access], "x") && fields[inode] == "0" && (len(fields) == name || strings.HasPrefix(fields[name], "[anon:"))
			} else if compiled && fields[0] == "Rss:" {
				kb, _ := strconv.ParseInt(fields[1], 10, 64)
				total += kb << 10
			}
		}
	}
	return total
}

// SharedMappings names the files that the cell's processes have mapped with MAP_SHARED.
func (c *Cell) SharedMappings() (names []string) {
	for _, process := range c.processes() {
		for line := range strings.Lines(read(process, "maps")) {
			if at := strings.IndexByte(line, '/'); at >= 0 && strings.HasSuffix(strings.Fields(line)[1], "s") {
				names = append(names, strings.TrimSuffix(line[at:], "\n"))
			}
		}
	}
	return names
}

// Activity reports whether a thread in the cell is running, or waits for a core, a
// disk or a page. If none is, it also counts their page faults so far: a thread that
// takes one after another is often caught between running and waiting.
func (c *Cell) Activity() (busy bool, faults int64) {
	if thread := c.lastBusy.Load(); thread != nil { // it often still is, which spares a look at all the others
		if busy, _ := activityOf(procfile.Anywhere, *thread); busy {
			return true, 0
		}
	}
	for _, process := range c.processes() {
		tasks, err := procfile.Anywhere.Open(process + "/task")
		if err != nil {
			continue // it has ended
		}
		defer tasks.Close()
		threads, _ := tasks.Names()
		for _, thread := range threads {
			busy, own := activityOf(tasks, thread)
			if faults += own; busy {
				c.lastBusy.Store(new(process + "/task/" + thread))
				return true, 0
			}
		}
	}
	c.lastBusy.Store(nil)
	return false, faults
}

// activityOf is Activity for one thread, which may have ended.
func activityOf(tasks procfile.Folder, thread string) (busy bool, faults int64) {
	const state, minorFaults, majorFaults = 0, 7, 9 // fields after the name, which may hold anything
	stat, _ := tasks.Read(thread + "/stat")
	fields := strings.SplitN(strings.TrimLeft(stat[strings.LastIndexByte(stat, ')')+1:], " "), " ", majorFaults+2)
	if len(fields) <= majorFaults {
		return false, 0
	}
	for _, field := range []int{minorFaults, majorFaults} {
		count, _ := strconv.ParseInt(fields[field], 10, 64)
		faults += count
	}
	if fields[state] == "S" {
		place, _ := tasks.Read(thread + "/wchan")
		return mayWaitForPage(place), faults
	}
	return fields[state] == "R" || fields[state] == "D", faults
}

// mayWaitForPage takes the place where a thread sleeps, perhaps on an image's file. The kernel names none for one that
// is still on its core's queue, where it can stay long on a busy machine.
func mayWaitForPage(place string) bool {
	return place == "handle_userfault" || place == "request_wait_answer" || place == "0" && namesPlaces()
}

var namesPlaces = sync.OnceValue(func() bool {
	return slices.ContainsFunc(list("/proc/self/task"), func(thread string) bool { return len(read("/proc/self/task/"+thread, "wchan")) > 1 })
})

// A Descriptor is one of a process's. Its numbers are the same in every clone.
type Descriptor struct{ PID, Number int }

// EachFile gives use a duplicate of each descriptor that the cell's processes hold,
// and its name as /proc has it.
func (c *Cell) EachFile(use func(d Descriptor, duplicate int, name string)) {
	for pid := range c.outerPIDs {
		process, err := unix.PidfdOpen(pid, 0)
		if err != nil {
			continue // it has ended
		}
		inner := innerPID(pid)
		for number, name := range descriptorsOf(pid) {
			if fd, err := unix.PidfdGetfd(process, number, 0); err == nil {
				use(Descriptor{inner, number}, fd, name)
				unix.Close(fd)
			}
		}
		unix.Close(process)
	}
}

// outerPIDs yields the machine's number for each of the cell's processes but the warden.
func (c *Cell) outerPIDs(yield func(pid int) bool) {
	pids := children(c.cmd.Process.Pid)
	for len(pids) > 0 && yield(pids[0]) {
		pids = append(pids[1:], children(pids[0])...)
	}
}

// descriptorsOf yields a process's descriptors, with their names as /proc has them.
func descriptorsOf(pid int) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		folder := fmt.Sprintf("/proc/%d/fd/", pid)
		for _, entry := range list(folder) {
			number, _ := strconv.Atoi(entry)
			name, _ := os.Readlink(folder + entry)
			if !yield(number, name) {
				return
			}
		}
	}
}

// children takes and returns the machine's numbers for processes.
func children(pid int) (pids []int) {
	threads := fmt.Sprintf("/proc/%d/task/", pid)
	for _, thread := range list(threads) {
		for word := range strings.FieldsSeq(read(threads+thread, "children")) {
			child, _ := strconv.Atoi(word)
			pids = append(pids, child)
		}
	}
	return pids
}

func innerPID(outer int) int {
	before, _, _ := strings.Cut(read(fmt.Sprint("/proc/", outer), "status"), "\nNSpgid:")
	inner, _ := strconv.Atoi(before[strings.LastIndexByte(before, '\t')+1:])
	return inner
}

// Strays names the warden's children other than the server, which a checkpoint leaves out.
func (c *Cell) Strays(server int) (names []string) {
	for _, child := range children(c.cmd.Process.Pid) {
		if name := strings.TrimSpace(read(fmt.Sprint("/proc/", child), "comm")); name != "" && innerPID(child) != server {
			names = append(names, name)
		}
	}
	return names
}

// OuterPID returns the machine's number for one of the cell's processes.
func (c *Cell) OuterPID(inner int) (int, error) {
	for pid := range c.outerPIDs {
		if innerPID(pid) == inner {
			return pid, nil
		}
	}
	return 0, errors.New("the server has ended")
}

// OuterThread returns the machine's number for a thread of one of the cell's processes.
func (c *Cell) OuterThread(process, thread int) (int, error) {
	pid, err := c.OuterPID(process)
	if err != nil || process == thread {
		return pid, err
	}
	for _, name := range list("/proc/" + strconv.Itoa(pid) + "/task") {
		if outer, _ := strconv.Atoi(name); innerPID(outer) == thread {
			return outer, nil
		}
	}
	return 0, unix.ESRCH
}
