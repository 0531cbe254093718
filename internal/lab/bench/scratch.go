package bench

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// makeScratch returns a folder that is removed by remove or, should this
// process be killed, by a shell that outlives it. The kernel ends the nodes in
// that case, but their stored snapshots would fill the disk.
func makeScratch() (dir string, remove func(), err error) {
	if dir, err = os.MkdirTemp("", "forktree-bench-"); err != nil {
		return "", nil, err
	}
	// The read returns when the pipe closes. A dying node may still be writing
	// then, hence the second try.
	janitor := exec.Command("sh", "-c", `read -r _; rm -rf "$1" || { sleep 2; rm -rf "$1"; }`, "janitor", dir)
	janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	lifeline, err := janitor.StdinPipe()
	if err == nil {
		err = janitor.Start()
	}
	if err != nil {
		os.Remove(dir)
		return "", nil, fmt.Errorf("start the process that cleans up: %w", err)
	}
	return dir, func() {
		lifeline.Close()
		janitor.Wait()
	}, nil
}
