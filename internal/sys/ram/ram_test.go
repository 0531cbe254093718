package ram

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheTightestGroupCounts(t *testing.T) {
	files := fstest.MapFS{
		"sys/fs/cgroup/a/memory.max":                   {Data: []byte("1000\n")},
		"sys/fs/cgroup/a/b/memory.max":                 {Data: []byte("max\n")},
		"sys/fs/cgroup/a/b/c/memory.max":               {Data: []byte("2000\n")},
		"sys/fs/cgroup/memory/memory.limit_in_bytes":   {Data: []byte("700\n")},
		"sys/fs/cgroup/memory/d/memory.limit_in_bytes": {Data: []byte("500\n")},
	}
	for groups, want := range map[string]int64{
		"0::/a/b/c\n":                    1000,
		"0::/other\n":                    math.MaxInt64,
		"5:pids:/a\n4:memory:/d\n0::/\n": 500,
		"4:cpu,memory:/docker/hidden\n":  700,
		"":                               math.MaxInt64,
	} {
		files["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(groups)}
		if got := groupLimit(files); got != want {
			t.Errorf("in %q the limit is %d; want %d", groups, got, want)
		}
	}
}
