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

func TestEitherVersionSaysWhatIsLeftAndHowManyWereKilled(t *testing.T) {
	files := fstest.MapFS{}
	for name, text := range map[string]string{
		"proc/meminfo":                               "MemTotal: 90 kB\nMemAvailable:   8 kB\n",
		"sys/fs/cgroup/pod/memory.max":               "5000\n",
		"sys/fs/cgroup/pod/memory.current":           "4000\n",
		"sys/fs/cgroup/pod/memory.stat":              "anon 1\ninactive_file 200\nactive_file 100\n",
		"sys/fs/cgroup/pod/node/memory.max":          "max\n",
		"sys/fs/cgroup/pod/node/memory.current":      "50\n",
		"sys/fs/cgroup/pod/node/memory.events.local": "oom 9\noom_kill 2\noom_group_kill 0\n",
		"sys/fs/cgroup/memory/memory.limit_in_bytes": "700\n",
		"sys/fs/cgroup/memory/memory.usage_in_bytes": "600\n",
		"sys/fs/cgroup/memory/memory.stat":           "inactive_file 1\nactive_file 1\ntotal_inactive_file 20\ntotal_active_file 30\n",
		"sys/fs/cgroup/memory/memory.oom_control":    "oom_kill_disable 0\nunder_oom 0\noom_kill 3\n",
	} {
		files[name] = &fstest.MapFile{Data: []byte(text)}
	}
	for own, want := range map[string][2]int64{"0::/pod/node\n": {1300, 2}, "4:memory:/docker/hidden\n0::/\n": {150, 3}, "": {8192, 0}} {
		files["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(own)}
		if got := [2]int64{available(files, groups(files)), kills(files)}; got != want {
			t.Errorf("in %q the bytes left and the kills are %d; want %d", own, got, want)
		}
	}
}
