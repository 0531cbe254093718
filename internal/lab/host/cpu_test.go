package host

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestEtcdThatDiesKeepsItsTime(t *testing.T) {
	start := func(group int, name, script string) *exec.Cmd {
		cmd := exec.Command("sh", "-c", script)
		cmd.Args[0], cmd.SysProcAttr = name, &syscall.SysProcAttr{Setpgid: true, Pgid: group, Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
		return cmd
	}
	await := func(done func() bool) {
		for !done() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	groups := []int{start(0, "node", "exec sleep 3600").Process.Pid}
	etcd := start(groups[0], "forktree-etcd", "while :; do :; done")
	await(func() bool { return CPUSeconds(etcd.Process.Pid) >= 0.2 })
	var meter CPUMeter
	before := meter.Read(groups)

	etcd.Process.Kill()
	await(func() bool { stat, _ := readProcess(etcd.Process.Pid); return stat.ended })
	dying := meter.Read(groups).UseSince(before)
	etcd.Wait()
	for _, use := range []CPUUse{dying, meter.Read(groups).UseSince(before)} {
		if use.Nodes < 0 || use.Instances != 0 {
			t.Errorf("since then the group has used %+v", use)
		}
	}
}
