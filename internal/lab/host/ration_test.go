package host

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/opencontainers/cgroups"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestTheLeastOfOverlappingLimitsCounts(t *testing.T) {
	r, err := NewRation()
	testenv.Need(t, err == nil, fmt.Sprintf("cgroups that it may write to (%v)", err))
	expect := func(want string) {
		t.Helper()
		file := "cpu.cfs_quota_us"
		if cgroups.IsCgroup2UnifiedMode() {
			file = "cpu.max"
		}
		text, err := cgroups.ReadFile(r.Folder, file)
		if err != nil || strings.Replace(strings.Fields(text)[0], "max", "-1", 1) != want {
			t.Errorf("the quota is %q, want %s µs in 20 ms (%v)", text, want, err)
		}
	}
	expect("-1")
	liftQuarter, _ := r.Limit(0.25)
	liftHalf, _ := r.Limit(0.5)
	expect("5000")
	liftQuarter()
	expect("10000")
	liftHalf()
	expect("-1")
	r.Remove()
	if _, err := os.Stat(r.Folder); err == nil {
		t.Error("the group is still there")
	}
}
