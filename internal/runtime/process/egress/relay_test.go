package egress

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// The test runs itself again, as a process that it can freeze.
func TestFreezeDoesNotEndTheWaitForAHandshake(t *testing.T) {
	const role = "EGRESS_TEST_FROZEN"
	if os.Getenv(role) != "" {
		c := &connection{accepted: make(chan *net.TCPConn, 1)}
		time.AfterFunc(synRetry/100, func() {
			_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
			time.Sleep(synRetry / 100) // timers that ran out in the freeze go first
			c.accepted <- new(net.TCPConn)
		})
		if c.awaitInside() == nil {
			t.Fatal("the relay gave up on a connection that it had had no time to accept")
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout = append(os.Environ(), role+"=1"), t.Output()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil); err != nil || !status.Stopped() {
		t.Fatalf("it did not freeze: %v, %v", status, err)
	}
	time.Sleep(synRetry * 3 / 2)
	_ = child.Process.Signal(syscall.SIGCONT) // Wait reports any trouble
	if err := child.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestWaitForAHandshakeEnds(t *testing.T) {
	if new(connection).awaitInside() != nil {
		t.Error("it found a connection that nobody made")
	}
}
