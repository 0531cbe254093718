package reserve

import (
	"math"
	"os"
	"strconv"
	"strings"
)

// Available returns how many more bytes the machine, and the container if the
// node is in one, can give without swapping or killing.
func Available() int64 {
	bytes := int64(math.MaxInt64)
	if kib, ok := numberAfter("/proc/meminfo", "MemAvailable:"); ok {
		bytes = kib << 10
	}
	if limit, ok := numberAfter("/sys/fs/cgroup/memory.max", ""); ok {
		used, _ := numberAfter("/sys/fs/cgroup/memory.current", "")
		cached, _ := numberAfter("/sys/fs/cgroup/memory.stat", "\ninactive_file ")
		bytes = min(bytes, limit-used+cached)
	}
	return bytes
}

func numberAfter(path, label string) (n int64, ok bool) {
	text, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(text), label)
	for word := range strings.FieldsSeq(rest) {
		n, err := strconv.ParseInt(word, 10, 64)
		return n, err == nil
	}
	return 0, false
}
