package node

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// lockDir creates the node's folder, and keeps a second node out of it.
func lockDir(dir string) (unlock func() error, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another node is using %s; give each node a folder of its own", dir)
	}
	return lock.Close, nil
}

// cpuWindow is long enough for the kernel's ticks to give a fair share.
const cpuWindow = 250 * time.Millisecond

// A cpuMeter measures how idle the whole machine is.
type cpuMeter struct {
	at          time.Time
	idle, total uint64
	share       float64
}

func (m *cpuMeter) idleShare() float64 {
	if time.Since(m.at) < cpuWindow {
		return m.share
	}
	m.at = time.Now()
	stat, err := os.Open("/proc/stat")
	if err != nil {
		return 0.5
	}
	defer stat.Close()
	line := make([]byte, 256)
	size, _ := stat.Read(line)
	var user, nice, system, idle, waiting, irq, softIRQ, stolen uint64
	fmt.Sscanf(string(line[:size]), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen)
	total := user + nice + system + idle + waiting + irq + softIRQ + stolen
	if total > m.total && idle >= m.idle {
		m.share = float64(idle-m.idle) / float64(total-m.total)
	}
	m.idle, m.total = idle, total
	return m.share
}
