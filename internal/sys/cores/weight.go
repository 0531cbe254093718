package cores

import (
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Lighten makes each thread of a process weigh so many times less with the scheduler than the caller's. 1 undoes that,
// if the caller is root or its RLIMIT_NICE allows. Otherwise the process stays light, which matters only on full cores.
func Lighten(pid, times int) {
	const perNiceness = 1.25
	raw, _ := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid()) // the kernel gives 20 less the niceness
	niceness := 20 - raw + int(math.Round(math.Log(float64(times))/math.Log(perNiceness)))
	threads, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task") // it may have ended
	for _, entry := range threads {
		if thread, err := strconv.Atoi(entry.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, thread, niceness)
		}
	}
}
