package faults_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// Go reads the clock without a system call, and a time namespace cannot move
// the wall clock. So this test builds forktree against a package time whose Now
// adds the seconds in a mapped file. Every reading in the process then jumps,
// etcd's and TLS's too, and the monotonic clock does not, as with `date -s`.
const (
	skewVariable = "FORKTREE_TEST_SKEW"
	readsClock   = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	skewSource   = `package time

import (
	"syscall"
	"unsafe"
)

var skew = func() *int64 {
	path, _ := syscall.Getenv("` + skewVariable + `")
	if fd, err := syscall.Open(path, syscall.O_RDONLY, 0); err == nil {
		defer syscall.Close(fd)
		if page, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED); err == nil {
			return (*int64)(unsafe.Pointer(&page[0]))
		}
	}
	return new(int64)
}()
`
)

func buildWithSkew(t *testing.T) string {
	dir := t.TempDir()
	source, err := exec.Command("go", "list", "-f", "{{.Dir}}", "time").Output()
	if err != nil {
		t.Fatal(err)
	}
	original := filepath.Join(strings.TrimSpace(string(source)), "time.go")
	text, err := os.ReadFile(original)
	if err != nil || !bytes.Contains(text, []byte(readsClock)) {
		t.Fatalf("time.Now has changed, and this test must follow it: %v", err)
	}
	patched, added, overlay := filepath.Join(dir, "time.go"), filepath.Join(dir, "skew.go"), filepath.Join(dir, "overlay.json")
	replacements, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: patched, filepath.Join(filepath.Dir(original), "skew.go"): added}})
	if err := errors.Join(
		os.WriteFile(patched, bytes.Replace(text, []byte(readsClock), []byte(readsClock+"\tsec += *skew\n"), 1), 0o600),
		os.WriteFile(added, []byte(skewSource), 0o600),
		os.WriteFile(overlay, replacements, 0o600),
	); err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(dir, "forktree")
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", program, "./cmd/forktree")
	build.Dir = clustertest.Root(t)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

func setClock(t *testing.T, path string, skew time.Duration) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(binary.Write(file, binary.NativeEndian, int64(skew/time.Second)), file.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
}

// giveClocks returns the folder of the nodes' files for setClock. Call it before
// t.Parallel, since the build takes every core.
func giveClocks(t *testing.T, cluster *local.Config) (clocks string) {
	clocks = t.TempDir()
	cluster.Binary = buildWithSkew(t)
	cluster.Customize = func(spec *local.NodeSpec) {
		setClock(t, filepath.Join(clocks, spec.Name), 0)
		spec.Env = []string{skewVariable + "=" + filepath.Join(clocks, spec.Name)}
	}
	return clocks
}

func TestPromisesHoldWhenClocksJump(t *testing.T) {
	const quota, year = 12, 365 * 24 * time.Hour
	cluster := fleet(2, 2)
	clocks := giveClocks(t, &cluster)
	t.Parallel()
	tr := trial.Start(t, trial.Config{Config: cluster, Standby: standby(t), WrongClocks: true, Functions: []trial.Function{{Name: checkout, Quota: quota}}})
	tr.Deploy(checkout)
	buyers := tr.Offer(checkout, 50)

	// s0-n0 leads the planners. Each round has it ahead of or behind the others.
	for round, skews := range [][]time.Duration{{year, 0, 0, -year}, {-year, time.Hour, -time.Minute, year}, {0, 0, 0, 0}} {
		for i, node := range tr.Names() {
			setClock(t, filepath.Join(clocks, node), skews[i])
		}
		for i, node := range tr.Names() {
			// Only a hold that every planner honours puts that many on one node.
			request := trial.Hold(checkout, 6, tr.Names()[(i+1)%len(skews)])
			request.Id = node + string(rune('a'+round))
			tr.Scale(request, node)
			clustertest.Eventually(t, func() error {
				record, err := tr.Nodes[0].Client().GetScaleOut(t.Context(), &apiv1.GetScaleOutRequest{Id: request.Id})
				if outcome := record.GetScaleOut().GetOutcome(); outcome == apiv1.OutcomeFailed {
					t.Fatalf("the client was told ready, but the record says %v", record)
				} else if outcome == "" {
					return errors.Join(err, errors.New("no result is on record"))
				} else if off := time.Until(record.ScaleOut.Deadline.AsTime()) - skews[i]; off.Abs() > 2*time.Minute {
					t.Fatalf("%s's clock has not jumped: it is %v off", node, off)
				}
				return nil
			})
		}
		tr.Scale(trial.Hold(checkout, quota))
		awaitSnapshot(t, tr, tr.Deploy(checkout, tr.Names()[round]).Snapshot, quota)
	}
	buyers.StopLossless()
}
