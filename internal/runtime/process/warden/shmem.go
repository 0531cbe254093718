package warden

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// mapsEvery is how many looks at descriptors go by between two at memory maps,
// which are long.
const mapsEvery = 5

// A shmemMeter adds up the files in memory that have no name: those of memfd_create,
// shared anonymous mappings and System V segments. They take memory whether or not
// their pages are mapped, so a process's resident size does not show them.
type shmemMeter struct {
	device uint64 // of all such files
	image  uint64 // the inode of the snapshot's memory, which is the node's
	looks  int
	mapped map[uint64]int64 // bytes by inode, at the last look at memory maps
}

func newShmemMeter() (*shmemMeter, error) {
	sample, err := unix.MemfdCreate("sample", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(sample)
	var any, image unix.Stat_t
	err = errors.Join(unix.Fstat(sample, &any), unix.Fstat(MemoryFD, &image))
	m := &shmemMeter{device: any.Dev}
	if image.Dev == m.device {
		m.image = image.Ino
	}
	return m, err
}

// bytes takes the folders under /proc of the processes, which may just have ended.
func (m *shmemMeter) bytes(processes []string) int64 {
	// What the last look found may be gone, and must not be the reason for a kill.
	if m.looks++; m.looks%mapsEvery == 0 || len(m.mapped) > 0 {
		m.mapped = map[uint64]int64{}
		for _, process := range processes {
			m.noteMapped(process)
		}
	}
	files := map[uint64]int64{}
	maps.Copy(files, m.mapped)
	for _, process := range processes {
		open, _ := os.ReadDir(process + "/fd")
		for _, entry := range open {
			m.note(files, process+"/fd/"+entry.Name())
		}
	}
	total := segmentBytes()
	for _, size := range files {
		total += size
	}
	return total
}

func (m *shmemMeter) noteMapped(process string) {
	table, _ := os.ReadFile(process + "/maps")
	device := fmt.Sprintf(" %02x:%02x ", unix.Major(m.device), unix.Minor(m.device))
	image := fmt.Sprint(device, m.image, " ")
	for line := range strings.Lines(string(table)) {
		// A segment's name is /SYSV and its key. It is counted whether mapped or not.
		if strings.Contains(line, device) && !strings.Contains(line, image) && !strings.HasPrefix(line[max(strings.IndexByte(line, '/'), 0):], "/SYSV") {
			var start, end uint64
			fmt.Sscanf(line, "%x-%x", &start, &end)
			m.note(m.mapped, fmt.Sprintf("%s/map_files/%x-%x", process, start, end))
		}
	}
}

func (m *shmemMeter) note(files map[uint64]int64, path string) {
	const blockBytes = 512
	if file := (unix.Stat_t{}); unix.Stat(path, &file) == nil && file.Dev == m.device && file.Ino != m.image {
		files[file.Ino] = file.Blocks * blockBytes
	}
}

// segmentBytes is what the namespace's System V segments take, in memory or swap.
func segmentBytes() (total int64) {
	const rssColumn = 14 // swap follows
	table, _ := os.ReadFile("/proc/sysvipc/shm")
	for line := range strings.Lines(string(table)) {
		columns := strings.Fields(line)
		for _, column := range columns[min(rssColumn, len(columns)):] {
			size, _ := strconv.ParseInt(column, 10, 64) // the heading gives 0
			total += size
		}
	}
	return total
}

// boundIPC shrinks the namespace's limits on System V queues and semaphores, which
// would let a function fill 64 GB of the kernel's memory, to a few megabytes.
func boundIPC() error {
	err := errors.Join(
		os.WriteFile("/proc/sys/kernel/msgmni", []byte("32"), 0),
		os.WriteFile("/proc/sys/kernel/sem", []byte("32000 32000 500 1024"), 0),
	)
	if errors.Is(err, os.ErrNotExist) {
		return nil // the kernel has no System V IPC
	}
	return err
}
