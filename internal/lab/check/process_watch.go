package check

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/cores"
)

// In the memory map of an instance, imageMark precedes the snapshot's id. Only the
// code's file has that, since the memory's, named memoryMark, may go to another snapshot.
const imageMark, memoryMark = "memfd:forktree:", "memfd:forktree-memory"

// processWatch follows the processes in the nodes' process groups. One
// goroutine at a time may use it.
type processWatch struct {
	nodes     []Node
	leaders   map[string]int // each node's latest PID
	groups    map[int]string // process groups that still have members, and their nodes
	members   map[int]*member
	newcomers newcomers
	lastScan  time.Time // when it began
	ended     []Process
	sampled   map[string]string // by inode: the snapshot that a memory file was last sampled for
	sightings []sighting
	found     Findings
	err       error // the first that left the watch blind to something
}

// member is a process in a node's group. Snapshot is empty while it is blank.
type member struct {
	Process
	pidfd  int           // tells of this process's end even if its PID is used again
	cpu    time.Duration // what it had used when its map was last read
	memory string        // the inode of the image's memory, if it was seen to map that
}

func newProcessWatch(nodes []Node) *processWatch {
	return &processWatch{nodes: nodes, leaders: map[string]int{}, groups: map[int]string{}, members: map[int]*member{}, sampled: map[string]string{}, lastScan: time.Now()}
}

// scan is not atomic, so it notes times on the safe side of each look.
func (w *processWatch) scan() {
	began := time.Now()
	w.discover()
	for _, m := range w.members {
		if m.Snapshot == "" {
			w.classify(m, began)
		}
	}
	w.reap()
	w.lastScan = began
}

func (w *processWatch) discover() {
	newGroup := false
	for _, n := range w.nodes {
		if n.PID == nil {
			continue
		}
		if pid := n.PID(); pid > 0 && pid != w.leaders[n.Name] {
			w.leaders[n.Name], w.groups[pid], newGroup = pid, n.Name, true
		}
	}
	// An empty group's number may go to a stranger.
	for group := range w.groups {
		if unix.Kill(-group, 0) == unix.ESRCH {
			delete(w.groups, group)
		}
	}
	if len(w.groups) == 0 {
		return
	}
	pids, err := w.newcomers.since(newGroup)
	if err != nil {
		w.blind(err)
		return
	}
	for _, pid := range pids {
		if w.members[pid] != nil {
			continue
		}
		group, err := unix.Getpgid(pid)
		node, ours := w.groups[group]
		if err != nil || !ours || pid == group {
			continue
		}
		pidfd, err := unix.PidfdOpen(pid, 0)
		if err != nil { // a thread has none, and counts as gone
			w.blind(fmt.Errorf("pidfd_open: %w", err))
			continue
		}
		w.members[pid] = &member{Process: Process{Node: node, PID: pid, After: w.lastScan}, pidfd: pidfd, cpu: -1}
	}
}

// classify finds out whether a blank process has been given a snapshot. Reading
// a map is dear and takes the process's own lock, so it is skipped for one that
// has not run since the last time.
func (w *processWatch) classify(m *member, began time.Time) {
	cpu, err := cores.ProcessTime(m.PID)
	if err == nil && cpu == m.cpu {
		m.After = began
		return
	}
	memoryMap, err := readMap(m.PID)
	if err != nil {
		w.blind(err)
		return
	}
	snapshots := snapshotsIn(memoryMap)
	if m.cpu = cpu; len(snapshots) == 0 {
		m.After = began
		return
	}
	m.Snapshot, m.FirstSeen = snapshots[0], time.Now()
	if len(snapshots) > 1 {
		w.found.add(OneSnapshot, 1, "process %d on %s mapped snapshots %s and %s at %s", m.PID, m.Node, short(snapshots[0]), short(snapshots[1]), clock(m.FirstSeen))
	}
	if m.memory = memoryIn(memoryMap); m.memory != "" {
		w.compareMemory(m)
		w.sampleMemory(m)
	}
}

// compareMemory looks for an instance of another snapshot on the same memory. One that
// maps it both before and after the newcomer was seen to did so at the same time.
func (w *processWatch) compareMemory(m *member) {
	for _, other := range w.members {
		if other.memory != m.memory || other.Snapshot == m.Snapshot {
			continue
		}
		if again, _ := readMap(other.PID); memoryIn(again) == m.memory && slices.Contains(snapshotsIn(again), other.Snapshot) {
			w.found.add(OneSnapshot, 1, "processes %d and %d on %s ran snapshots %s and %s on one memory file at %s",
				other.PID, m.PID, m.Node, short(other.Snapshot), short(m.Snapshot), clock(m.FirstSeen))
			return
		}
	}
}

// reap asks after every member in one call. A pidfd is readable once its
// process is a zombie, and not while it is merely stopped.
func (w *processWatch) reap() {
	members := make([]*member, 0, len(w.members))
	polls := make([]unix.PollFd, 0, len(w.members))
	for _, m := range w.members {
		members = append(members, m)
		polls = append(polls, unix.PollFd{Fd: int32(m.pidfd), Events: unix.POLLIN})
	}
	before := time.Now()
	if _, err := unix.Poll(polls, 0); err != nil {
		return // interrupted: the next scan will do
	}
	after := time.Now()
	for i, m := range members {
		if polls[i].Revents == 0 {
			m.LastSeen = before
			continue
		}
		w.end(m, after)
	}
}

func (w *processWatch) end(m *member, before time.Time) {
	unix.Close(m.pidfd)
	delete(w.members, m.PID)
	if m.Snapshot != "" {
		m.Before = before
		w.ended = append(w.ended, m.Process)
	}
}

// blind notes an error, unless it only means that the process has just gone.
func (w *processWatch) blind(err error) {
	gone := errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL)
	if !gone && w.err == nil {
		w.err = err
	}
}

func (w *processWatch) finish(h *History) {
	for _, m := range w.members {
		w.end(m, h.Ended)
	}
	slices.SortFunc(w.ended, func(a, b Process) int { return a.FirstSeen.Compare(b.FirstSeen) })
	h.Processes = w.ended
	h.Found.merge(w.found)
	if w.err != nil {
		h.Unchecked = append(h.Unchecked, "some instance processes: "+w.err.Error())
	}
}

// readMap returns a process's memory map, or nothing if it has none of its own.
func readMap(pid int) ([]byte, error) {
	dir := "/proc/" + strconv.Itoa(pid)
	stat, err := os.ReadFile(dir + "/stat")
	// Between fork and exec a child shows its node's map, images and all.
	if err != nil || !hasExeced(stat) {
		return nil, err
	}
	memoryMap, err := os.ReadFile(dir + "/maps")
	if errors.Is(err, fs.ErrPermission) && exiting(dir) {
		return nil, nil
	}
	return memoryMap, err
}

// The kernel's flags for a task, in the ninth field of its stat file.
const (
	flagExiting    = 0x04
	flagForkNoExec = 0x40
)

func taskFlags(stat []byte) uint64 {
	// The second field is the name, which may hold spaces and brackets.
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) < 7 {
		return 0
	}
	flags, _ := strconv.ParseUint(string(fields[6]), 10, 64)
	return flags
}

func hasExeced(stat []byte) bool { return taskFlags(stat)&flagForkNoExec == 0 }

// exiting reports whether a process is on its way out, when its files pass to root.
func exiting(dir string) bool {
	stat, err := os.ReadFile(dir + "/stat")
	return err != nil || taskFlags(stat)&flagExiting != 0
}

// memoryIn returns the inode of the first image's memory in a map, or "".
func memoryIn(memoryMap []byte) string {
	before, _, found := bytes.Cut(memoryMap, []byte(" /"+memoryMark))
	if !found {
		return ""
	}
	before = bytes.TrimRight(before, " ") // the inode is the field before the name
	return string(before[bytes.LastIndexByte(before, ' ')+1:])
}

func snapshotsIn(memoryMap []byte) (snapshots []string) {
	for {
		_, rest, found := bytes.Cut(memoryMap, []byte(imageMark))
		if !found {
			return snapshots
		}
		memoryMap = bytes.TrimLeft(rest, "0123456789abcdef")
		if id := string(rest[:len(rest)-len(memoryMap)]); id != "" && !slices.Contains(snapshots, id) {
			snapshots = append(snapshots, id)
		}
	}
}
