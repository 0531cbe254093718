package faults_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Only a running etcd lets replaced snapshots be collected, so they must leave it room to start.
func TestEtcdStartsOnDisksThatSnapshotsHaveFilled(t *testing.T) {
	if t.Parallel(); !testenv.Isolated(t) {
		return
	}
	tr := trial.Start(t, trial.Config{Config: fleet(3), Functions: []trial.Function{{Name: checkout, Quota: 4}}})
	restart := tr.Kill(tr.Names()...)
	for _, n := range tr.Nodes {
		if err := syscall.Mount("tmpfs", n.Dir(), "tmpfs", 0, "size=128m,mode=700"); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { syscall.Unmount(n.Dir(), syscall.MNT_DETACH) })
	}
	restart()
	defer tr.Verdict() // while the disks are mounted
	tr.Deploy(checkout)
	var copyBytes int64
	for _, n := range tr.Nodes {
		copies, _ := filepath.Glob(filepath.Join(n.Dir(), "snapshots", "*.snap"))
		for _, path := range copies {
			if info, err := os.Stat(path); err == nil {
				copyBytes = info.Size()
			}
		}
	}
	// The filler stands for earlier snapshots. It leaves room for one more, and little else.
	for _, n := range tr.Nodes {
		var disk syscall.Statfs_t
		err := syscall.Statfs(n.Dir(), &disk)
		filler := make([]byte, int64(disk.Bavail)*disk.Frsize-copyBytes-4<<20)
		if err := errors.Join(err, os.WriteFile(filepath.Join(n.Dir(), "filler"), filler, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := tr.TryDeploy(checkout); err == nil || !strings.Contains(err.Error(), "the disk is full") {
		t.Errorf("a deploy that would take etcd's room: %v", err)
	}
	tr.Kill(tr.Names()...)()
	tr.Scale(trial.Hold(checkout, 4))
}
