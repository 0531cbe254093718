package faults_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// The checker judges each stream: it has its own lines in order, and all of them unless it was aborted.
func TestStreamsAreWholeOrAbortedWhileInstancesAndNodesDie(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]func(testing.TB) (manifest.Function, []byte){
		"wasm": wasmtest.Unruly, "process": processtest.WaitingRoom,
	} {
		t.Run(name, func(t *testing.T) {
			const room, quota = "room", 2
			program, artifact := load(t)
			tr := start(t, fleet(3), trial.Function{Name: room, Quota: quota, Module: artifact, Adjust: func(fn *manifest.Function) {
				*fn = program
				fn.Name, fn.Quota, fn.Min, fn.Concurrency = room, quota, quota, 32
				fn.Deadline, fn.Timeout = 20*time.Second, time.Minute
			}})
			tr.Deploy(room)
			tr.AwaitInstances(room, quota)
			listeners := tr.Listen(room, 8)
			awaitWhole := func() {
				want := listeners.Whole.Load() + 50
				clustertest.Eventually(t, func() error {
					if got := listeners.Whole.Load(); got < want {
						return fmt.Errorf("%d streams were whole, of %d", got, want)
					}
					return nil
				})
			}
			awaitWhole()
			for round := 0; listeners.Aborted.Load() == 0; round++ {
				if round == 10 {
					t.Fatal("no kill has aborted a stream")
				}
				for _, in := range tr.Instances(room) {
					if in.Pid > 0 {
						syscall.Kill(int(in.Pid), syscall.SIGKILL)
					}
				}
				awaitWhole()
				tr.AwaitInstances(room, quota)
			}
			serving := slices.DeleteFunc(tr.Names(), func(node string) bool { return len(tr.Instances(room, node)) == 0 })
			tr.Kill(serving[0])()
			awaitWhole()
			listeners.Stop()
		})
	}
}
