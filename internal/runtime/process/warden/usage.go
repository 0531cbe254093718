package warden

import (
	"bytes"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// A Usage is what a server takes of its node. It is the one measure by which a clone is
// weighed, given more, replaced and killed. What it shares with the snapshot is the image's.
type Usage struct {
	Anonymous int64 // bytes, with a page that processes share counted once
	Files     int64 // bytes in the folders that it can write, and in shared memory
	Tasks     int64 // processes and threads
	Zombies   int64 // those of them that wait to be reaped
}

// Bytes is all of its memory.
func (u Usage) Bytes() int64 { return u.Anonymous + u.Files }

// Finding what processes share takes a walk of their page tables. So it is done only every
// so many looks, or when their sizes have changed by so many bytes, or before a kill.
const sharedEvery, sharedDrift = 10, 8 << 20

type meter struct {
	limit int64
	shmem *shmemMeter

	looks       int
	sum, excess int64 // at the last walk: the processes' sizes added up, and how much of that was counted twice
}

// serversProcesses leaves out only the warden.
func serversProcesses() (pids []int) {
	entries, _ := os.ReadDir("/proc") // the warden has mounted it
	for _, entry := range entries {
		if pid, _ := strconv.Atoi(entry.Name()); pid > 1 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// measure looks twice if the server seems over its limit, since processes come and go meanwhile.
func (m *meter) measure() Usage {
	if u := m.look(); u.Bytes() <= m.limit {
		return u
	}
	return m.look()
}

func (m *meter) look() (u Usage) {
	for _, folder := range []string{"/tmp", changesMount} {
		if fs := (unix.Statfs_t{}); unix.Statfs(folder, &fs) == nil { // only a server from an image has the second
			u.Files += int64(fs.Blocks-fs.Bfree)*fs.Bsize + int64(fs.Files-fs.Ffree)*inodeBytes
		}
	}
	var folders []string
	parents := map[int]int{}
	for _, pid := range serversProcesses() {
		folder := fmt.Sprint("/proc/", pid)
		status, _ := os.ReadFile(folder + "/status") // it may just have ended
		if field(status, "Uid") == 0 {
			continue
		}
		folders, parents[pid] = append(folders, folder), int(field(status, "PPid"))
		u.Anonymous += anonymousBytes(status)
		u.Tasks += field(status, "Threads")
		if bytes.Contains(status, []byte("\nState:\tZ")) {
			u.Zombies++
		}
	}
	u.Files += m.shmem.bytes(folders)
	if len(parents) > 1 {
		m.looks++
		if m.looks%sharedEvery == 0 || max(u.Anonymous-m.sum, m.sum-u.Anonymous) > sharedDrift || u.Bytes()-m.excess > m.limit {
			m.sum, m.excess = u.Anonymous, u.Anonymous-proportionalBytes(withOwnMemory(parents), readProc)
		}
		u.Anonymous = max(u.Anonymous-m.excess, 0)
	}
	return u
}

func anonymousBytes(status []byte) int64 {
	return (field(status, "RssAnon") + field(status, "VmSwap")) << 10
}

func readProc(pid int, name string) ([]byte, error) {
	return os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
}

// withOwnMemory takes processes with their parents, and leaves out any that runs in its parent's memory, as it does between vfork and exec.
func withOwnMemory(parents map[int]int) (pids []int) {
	const compareMemory = 1 // KCMP_VM
	for pid, parent := range parents {
		if order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(pid), uintptr(parent), compareMemory, 0, 0, 0); errno != 0 || order != 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// proportionalBytes adds up the anonymous memory of processes, each with its share of a page.
//
// They are read one by one. One that then exits, or runs another program, leaves its share to those that are
// read later, and so it would count twice. So none counts for more than it still has once all have been read.
func proportionalBytes(pids []int, read func(pid int, name string) ([]byte, error)) (total int64) {
	shares := map[int]int64{}
	for _, pid := range pids {
		if rollup, err := read(pid, "smaps_rollup"); err == nil { // or else it has ended, or counts in full
			shares[pid] = (field(rollup, "Pss_Anon") + field(rollup, "SwapPss")) << 10
		}
	}
	for _, pid := range pids {
		status, _ := read(pid, "status") // it may just have ended
		size := anonymousBytes(status)
		if share, known := shares[pid]; known {
			size = min(size, share)
		}
		total += size
	}
	return total
}
