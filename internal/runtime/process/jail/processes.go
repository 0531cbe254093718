package jail

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

// processes returns the folders under /proc of all but the warden.
func (c *Cell) processes() (folders []string) {
	for _, name := range list(c.Path("/proc")) {
		if pid, _ := strconv.Atoi(name); pid > 1 {
			folders = append(folders, c.Path("/proc/"+name))
		}
	}
	return folders
}

// list returns the names in a folder, or none if its process has ended.
func list(folder string) []string {
	dir, err := os.Open(folder)
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	return names
}

// read returns a file of /proc, or nothing if its process has ended.
func read(folder, name string) string {
	text, _ := os.ReadFile(filepath.Join(folder, name))
	return string(text)
}

// PrivateBytes is the anonymous memory of all the cell's processes.
func (c *Cell) PrivateBytes() (total int64) {
	for _, process := range c.processes() {
		var size, resident, shared int64 // pages
		fmt.Sscan(read(process, "statm"), &size, &resident, &shared)
		total += (resident - shared) * int64(os.Getpagesize())
	}
	return total
}
