package process_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

const hostPortVariable = "FORKTREE_TEST_HOST_PORT"

// A child that is forked as its node dies may find zeros, once the node's descriptors have closed. That is after
// the last of the node's threads has ended. So it is enough that nothing leaves a clone while none of them runs.
func TestNothingThatACloneSendsLeavesWithoutItsNode(t *testing.T) {
	t.Parallel()
	if port, err := strconv.Atoi(os.Getenv(hostPortVariable)); err == nil {
		beNodeOfACaller(t, port)
		return
	}
	processtest.Need(t, "unruly")
	listener, _, port := upstream(t)
	listener.SetDeadline(time.Now().Add(5 * time.Minute))
	node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env, node.Stderr = append(os.Environ(), fmt.Sprint(hostPortVariable, "=", port)), t.Output()
	defer must(node.StdinPipe()).Close()
	said := bufio.NewReader(must(node.StdoutPipe()))
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	defer node.Wait()
	defer node.Process.Kill()
	var clone int
	if _, err := fmt.Fscanln(said, &clone); err != nil {
		t.Fatalf("%v: %s", err, must(io.ReadAll(said)))
	}
	host := must(listener.Accept())
	defer host.Close()
	host.SetDeadline(time.Now().Add(2 * time.Minute))
	if _, err := io.ReadFull(host, make([]byte, len("first"))); err != nil {
		t.Fatal(err)
	}

	var stop unix.Siginfo
	node.Process.Signal(syscall.SIGSTOP)
	for unix.Waitid(unix.P_PID, node.Process.Pid, &stop, unix.WSTOPPED, nil) == unix.EINTR {
	}
	step := must(os.OpenFile(fmt.Sprintf("/proc/%d/root/tmp/step", clone), os.O_RDWR, 0))
	defer step.Close()
	step.WriteAt([]byte("1"), 0)
	for began, now := time.Now(), []byte{0}; !bytes.Equal(now, []byte("2")); step.ReadAt(now, 0) {
		if time.Sleep(time.Millisecond); time.Since(began) > time.Minute {
			t.Fatal("the clone has not sent anything")
		}
	}
	node.Process.Kill()
	if late, _ := io.ReadAll(host); len(late) > 0 { // the connection may be reset
		t.Errorf("the host received %q", late)
	}
}

// beNodeOfACaller prints the number of a clone that is connected to the port, and sends more once /tmp/step says so.
func beNodeOfACaller(t *testing.T, port int) {
	s := warmUnruly(t, `import threading
def send_later(conn, step):
    while os.pread(step, 1, 0) != b"1":
        time.sleep(0.001)
    conn.sendall(b"second"); os.pwrite(step, b"2", 0)`, fmt.Sprint("localhost:", port))
	in := s.clone(s.whole())
	expect(t, in, fmt.Sprintf(`conn = socket.create_connection(("localhost", %d)); conn.sendall(b"first")
threading.Thread(target=send_later, args=(conn, os.open("/tmp/step", os.O_RDWR | os.O_CREAT))).start()`, port), "")
	fmt.Println(in.PID())
	io.Copy(io.Discard, os.Stdin)
}
