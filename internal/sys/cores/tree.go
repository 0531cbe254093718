package cores

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// relistEvery is how often a tree's processes are looked for, which takes a file for each thread.
const relistEvery = 5 * time.Second

// TreeClock returns a clock of the processor time that a process and its descendants have used. It is for one goroutine at a time.
func TreeClock(root int) func() time.Duration {
	var pids []int
	var listedAt time.Time
	var offset time.Duration
	return func() time.Duration {
		used := timeOf(pids) + offset
		if time.Since(listedAt) > relistEvery {
			pids, listedAt = family(root), time.Now()
			offset = used - timeOf(pids) // what a new process has done so far must not show as a burst
		}
		return used
	}
}

func family(root int) []int {
	pids := []int{root}
	for i := 0; i < len(pids); i++ {
		folder := fmt.Sprintf("/proc/%d/task/", pids[i])
		threads, _ := os.ReadDir(folder) // it may have ended
		for _, thread := range threads {
			for child := range strings.FieldsSeq(read(folder + thread.Name() + "/children")) {
				pid, _ := strconv.Atoi(child)
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// timeOf includes the children that the processes have reaped.
func timeOf(pids []int) (total time.Duration) {
	for _, pid := range pids {
		own, err := ProcessTime(pid)
		if err != nil {
			continue // it has ended
		}
		const childrenUser, childrenSystem = 13, 14 // fields after the name, which may hold anything
		stat := read(fmt.Sprintf("/proc/%d/stat", pid))
		fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
		total += own + time.Duration(number(fields, childrenUser)+number(fields, childrenSystem))*tick
	}
	return total
}
