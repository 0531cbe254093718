package criu

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// lookPeriod is how often a parent's threads are looked at.
const lookPeriod = 100 * time.Millisecond

// A sighting is one sleep that has asked for no remainder, as far as looks show it. It began after
// unseen and before first, and may have ended after last and before over, which is zero until then.
type sighting struct {
	switches                  string // the thread's, which are as many for all of one sleep
	length                    time.Duration
	unseen, first, last, over time.Time
}

// slept returns how much of a sleep at the checkpoint had surely passed. That is nothing
// if the one that was seen could have ended, and another have begun since.
func (s sighting) slept(length time.Duration) time.Duration {
	if length != s.length || s.over.IsZero() || !s.unseen.Add(length).After(s.over) {
		return 0
	}
	return s.last.Sub(s.first)
}

// Sleepers times the sleeps of a parent of which the kernel tells nobody what is left.
type Sleepers struct {
	cell       *jail.Cell
	stop, done chan struct{}
	threads    map[int]sighting
}

// WatchSleepers must be called before the server starts. It ends with the cell, or with Shorten.
func WatchSleepers(cell *jail.Cell) *Sleepers {
	s := &Sleepers{cell, make(chan struct{}), make(chan struct{}), map[int]sighting{}}
	before := time.Now()
	go func() {
		defer close(s.done)
		for ended := false; !ended; {
			select {
			case <-time.After(lookPeriod):
			case <-s.stop:
				ended = true
			case <-cell.Gone():
				return
			}
			began := time.Now()
			s.look(before)
			before = began
		}
	}()
	return s
}

// Shorten takes what had passed off the sleeps of a checkpoint, while the parent is still stopped.
// It leaves out those that are in doubt, unless it has seen them begin.
func (s *Sleepers) Shorten(sleeps []Sleep) (sure []Sleep) {
	close(s.stop)
	<-s.done
	for _, sleep := range sleeps {
		seen := s.threads[sleep.Thread]
		if sleep.doubtful && (seen.switches == "" || seen.length != sleep.Left) {
			continue
		}
		if sleep.Remainder == 0 {
			sleep.Left -= seen.slept(sleep.Left)
		}
		sure = append(sure, sleep)
	}
	return sure
}

// look keeps the last sighting of each thread that is still there. before is when the last look began.
func (s *Sleepers) look(before time.Time) {
	threads := map[int]sighting{}
	for _, pid := range s.cell.PIDs() {
		tasks := s.cell.Path(fmt.Sprintf("/proc/%d/task/", pid))
		entries, _ := os.ReadDir(tasks) // it may just have ended
		for _, entry := range entries {
			var thread int
			fmt.Sscan(entry.Name(), &thread)
			seen, began := s.threads[thread], time.Now()
			switch switches, length := bareSleep(tasks + entry.Name()); {
			case switches != "" && switches == seen.switches:
				seen.last = began
			case switches != "":
				now := time.Now()
				seen = sighting{switches: switches, length: length, unseen: before, first: now, last: now}
			case seen.over.IsZero():
				seen.over = time.Now()
			}
			threads[thread] = seen
		}
	}
	s.threads = threads
}

// bareSleep returns no switches unless the thread with that folder is in such a sleep, and not stopped.
func bareSleep(folder string) (switches string, length time.Duration) {
	var sleep Sleep
	var args [4]uint64
	call, _ := os.ReadFile(folder + "/syscall")
	fmt.Sscanf(string(call), "%d %v %v %v %v", &sleep.Call, &args[0], &args[1], &args[2], &args[3])
	asked, remainder := args[0], args[1]
	if sleep.Call == sysClockNanosleep && args[1] == 0 {
		asked, remainder = args[2], args[3]
	} else if sleep.Call != sysNanosleep {
		return "", 0
	}
	status, _ := os.ReadFile(folder + "/status")
	if remainder != 0 || !strings.Contains(string(status), "\nState:\tS") {
		return "", 0
	}
	memory, err := os.Open(folder + "/mem")
	if err != nil {
		return "", 0
	}
	defer memory.Close()
	length, _ = sleep.lengthAt(memory, asked)
	_, switches, _ = strings.Cut(string(status), "\nvoluntary_ctxt_switches:")
	switches, _, _ = strings.Cut(switches, "\n")
	return switches, length
}
