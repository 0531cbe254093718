package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/sys/poll"
)

func TestFencingCommandsReachAnotherMachinesNode(t *testing.T) {
	s, _ := quietRun(t)
	s.Fleet.FenceAfter = time.Second
	addr := fmt.Sprintf("127.80.%d.%d", rand.IntN(256), 1+rand.IntN(250))
	layout := Layout{Nodes: s.Fleet.Nodes()[:2], Hosts: []string{addr + "+0", addr + "+1"}, Port: 7700}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var serving sync.WaitGroup
	var machines []*machine
	for i, n := range layout.Nodes {
		m := &machine{
			Options: Options{Scenario: s, Layout: layout, Node: i, Data: t.TempDir(), ConfirmPower: true, Log: slog.New(slog.DiscardHandler)},
			token:   "shared", checker: check.Start(check.Config{}), summary: Summary{Node: n.Name},
		}
		m.process = &nodeProcess{binary: "sh", args: []string{"-c", "sleep 90 & wait"}, logPath: filepath.Join(m.Data, "log")}
		if err := m.openPower(); err != nil || m.process.start() != nil {
			t.Fatal(err)
		}
		defer m.checker.Finish()
		defer m.process.kill()
		serving.Go(func() { m.servePower(ctx) })
		machines = append(machines, m)
	}
	defer serving.Wait()
	defer cancel()
	victim := machines[1]
	succeeds := func(command string) bool {
		return exec.Command(machines[0].powerSwitches[command].Program, victim.summary.Node).Run() == nil
	}

	victim.checker.Struck(check.Fault{Kind: check.Pause, Nodes: []string{victim.summary.Node}, Began: time.Now()})
	victim.process.signal(syscall.SIGSTOP)
	stranger := &machine{Options: machines[0].Options, token: "another"}
	for err := error(syscall.ECONNREFUSED); errors.Is(err, syscall.ECONNREFUSED) && poll.Sleep(ctx, 10*time.Millisecond); {
		if err = stranger.askPower(ctx, turnOff, victim.summary.Node); err == nil {
			t.Fatal("a machine of another run turned the node off")
		}
	}
	if succeeds(confirmOff) || !victim.process.running() {
		t.Fatal("a frozen node was said to be off")
	}
	if !succeeds(turnOff) || host.GroupRuns(victim.process.pid()) || !succeeds(confirmOff) {
		t.Fatal("the node was not turned off, with its child")
	}
	if err := victim.process.revive(false); err != nil || !victim.process.running() {
		t.Errorf("the pause ended, and the node did not come back: %v", err)
	}
}
