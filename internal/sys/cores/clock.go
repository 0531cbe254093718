package cores

import (
	"time"

	"golang.org/x/sys/unix"
)

// ProcessTime is how long all threads of a process have run. It reads the clock that clock_getcpuclockid(3) would name.
func ProcessTime(pid int) (time.Duration, error) {
	const schedulerClock = 2
	var now unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|schedulerClock, &now)
	return time.Duration(now.Nano()), err
}
