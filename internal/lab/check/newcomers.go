package check

import (
	"bytes"
	"os"
	"strconv"
	"time"
)

const (
	// Listing /proc costs most of a scan, so it is done only this often, or when
	// more than mostYoung ids would have to be asked after one by one.
	listEvery = 500 * time.Millisecond
	mostYoung = 256
)

// newcomers names the processes that may have joined a group since the last
// scan. The kernel gives out ids in order and tells the latest, so between two
// listings the young ids are enough. One stays young for a whole period, since
// it is given out before its process can be seen or has chosen a group.
type newcomers struct {
	listed       time.Time
	older, newer int // the latest id at the last two listings
}

// since may also name threads, and ids that nobody has. With all it leaves out no process.
func (n *newcomers) since(all bool) ([]int, error) {
	latest := latestPID()
	young := latest - n.older
	due := time.Since(n.listed) >= listEvery
	if due {
		n.listed, n.older, n.newer = time.Now(), n.newer, latest
	}
	if all || due || latest == 0 || latest < n.newer || young < 0 || young > mostYoung {
		return listProcesses()
	}
	pids := make([]int, young)
	for i := range pids {
		pids[i] = latest - i
	}
	return pids, nil
}

// latestPID returns 0 if the kernel does not say.
func latestPID() int {
	text, _ := os.ReadFile("/proc/loadavg")
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(text[bytes.LastIndexByte(text, ' ')+1:])))
	return pid
}

func listProcesses() ([]int, error) {
	proc, err := os.Open("/proc")
	if err != nil {
		return nil, err
	}
	defer proc.Close()
	names, err := proc.Readdirnames(-1)
	pids := make([]int, 0, len(names))
	for _, name := range names {
		if name[0] > '9' {
			continue
		}
		if pid, err := strconv.Atoi(name); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids, err
}
