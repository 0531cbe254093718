package local

import (
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// Whole clusters are tested in test/e2e.

func TestVotersSpreadOverSites(t *testing.T) {
	for _, test := range []struct {
		sites []int
		want  string
	}{
		{[]int{1}, "s0-n0"},
		{[]int{1, 1}, "s0-n0"},
		{[]int{5}, "s0-n0 s0-n1 s0-n2"},
		{[]int{1, 4}, "s0-n0 s1-n0 s1-n1"},
		{[]int{4, 4, 4, 4}, "s0-n0 s1-n0 s2-n0"},
	} {
		if got := strings.Join(slices.Sorted(maps.Keys(voters(test.sites))), " "); got != test.want {
			t.Errorf("voters(%v) = %s; want %s", test.sites, got, test.want)
		}
	}
}

func TestClaimedPortsAreNotHandedOutAgain(t *testing.T) {
	taken := map[int]bool{}
	for range 20 {
		ports, claim, err := ClaimPorts(blockPorts + 1)
		if err != nil {
			t.Fatal(err)
		}
		defer claim.Release()
		for _, port := range ports {
			if taken[port] {
				t.Fatalf("port %d was handed out twice", port)
			}
			taken[port] = true
		}
	}
}

func TestRecycledPIDIsNeverSignalled(t *testing.T) {
	bystander, err := spawn(exec.Command("sleep", "600"), false, false)
	if err != nil {
		t.Fatal(err)
	}
	defer bystander.signalGroup(syscall.SIGKILL)

	earlier, earlierBoot := bystander, bystander
	earlier.StartTicks--
	earlierBoot.Boot = "another"
	for _, stale := range []process{earlier, earlierBoot, {}} {
		node := &Node{process: stale}
		if err := node.Kill(); err != nil || node.Running() || !errors.Is(node.Pause(), os.ErrProcessDone) {
			t.Errorf("%+v was taken for a live process (%v)", stale, err)
		}
	}
	if !bystander.alive() {
		t.Fatal("the bystander was killed")
	}
	if err := (&Node{process: bystander}).Kill(); err != nil || bystander.alive() {
		t.Errorf("the real process was not killed (%v)", err)
	}
}

func TestFailedUpSaysWhyAndLeavesNothing(t *testing.T) {
	home := filepath.Join(t.TempDir(), "home")
	_, err := Up(t.Context(), Config{Home: home, Sites: []int{3}, Customize: func(spec *NodeSpec) {
		spec.Prefix = []string{"sh", "-c", "exec sleep 600"}
		if spec.Name == "s0-n1" {
			spec.Prefix[2] = "echo out of luck"
		}
	}})
	if err == nil || !strings.Contains(err.Error(), "s0-n1 exited") || !strings.Contains(err.Error(), "out of luck") {
		t.Errorf("err = %v; want the node and its log", err)
	}
	if _, err := os.Stat(home); !os.IsNotExist(err) {
		t.Errorf("the home is left (%v)", err)
	}
}

func FuzzParseStat(f *testing.F) {
	f.Add("sleep")
	f.Add("a) Z 1 (b")
	f.Fuzz(func(t *testing.T, name string) {
		parseStat(name)
		stat, err := parseStat("7 (" + name + ") S 1 42 42 0 -1 0 0 0 0 0 0 0 0 0 20 0 3 0 9000 0 0")
		if want := (procStat{group: 42, startTicks: 9000}); err != nil || stat != want {
			t.Errorf("got %+v, %v; want %+v", stat, err, want)
		}
	})
}
