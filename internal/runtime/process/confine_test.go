package process_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/cgroup"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

func refused(errno syscall.Errno) string { return fmt.Sprint("OSError ", int(errno)) }

func TestCloneIsConfined(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "secret")
	os.WriteFile(secret, nil, 0o644)
	s := warmUnruly(t, `note = open("/tmp/note", "w+"); note.write("warm"); note.flush()`)
	img := s.whole()
	in, sibling := s.clone(img), s.clone(img)

	status := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", in.PID()))))
	for _, line := range []string{fmt.Sprintf("Uid:\t%d\t%[1]d\t%[1]d\t%[1]d", warden.AccountOf(s.fn.Name).UID), "CapPrm:\t0000000000000000", "NoNewPrivs:\t1"} {
		if !strings.Contains(status, line) {
			t.Errorf("the clone's status lacks %q", line)
		}
	}
	for _, kind := range []string{"pid", "mnt", "net", "ipc"} {
		distinct := map[string]bool{}
		for _, pid := range []int{os.Getpid(), in.PID(), sibling.PID()} {
			distinct[must(os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", pid, kind)))] = true
		}
		if len(distinct) != 3 {
			t.Errorf("a %s namespace is shared", kind)
		}
	}
	expect(t, in, `answer = list(filter(str.isdigit, os.listdir("/proc"))) == [str(os.getpid())]`, "True")
	expect(t, in, fmt.Sprintf(`open(%q)`, secret), refused(syscall.ENOENT))
	expect(t, in, `os.listdir("/run")`, refused(syscall.EACCES))
	expect(t, in, `open("/app/server.py", "a")`, refused(syscall.EACCES))
	expect(t, in, `open("/usr/new", "w")`, refused(syscall.EROFS))
	expect(t, in, `note.write(" and changed"); note.flush(); answer = open("/tmp/note").read()`, "warm and changed")
	expect(t, sibling, `answer = open("/tmp/note").read()`, "warm")

	if cgroup.Check() != nil { // which bounds what is touched, and not what is mapped
		expect(t, in, `mmap.mmap(-1, 2 << 30, flags=mmap.MAP_PRIVATE)`, refused(syscall.ENOMEM))
	}
	_, err := in.Invoke(context.Background(), nil, python(`hog = b"x" * (250 << 20); time.sleep(60)`))
	if !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("above its memory limit: %v", err)
	}
	<-in.Gone()
	if _, err := in.Invoke(context.Background(), nil, python("")); !errors.Is(err, runtime.ErrNotStarted) {
		t.Errorf("once it is gone: %v", err)
	}
}

// echo returns the port of a server on this machine, and counts its connections.
func echo(t *testing.T, accepted *atomic.Int32) int {
	listener := must(net.Listen("tcp4", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted.Add(1)
			go func() { io.Copy(conn, conn); conn.Close() }()
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func TestCloneReachesOnlyAllowedHostsAndReconnectsAtAPace(t *testing.T) {
	var accepted atomic.Int32
	allowed, other := echo(t, &accepted), echo(t, &accepted)
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = fmt.Sprintf(`
def talk(conn):
    conn.sendall(b"hello")
    return conn.recv(5).decode()
dial = lambda: socket.create_connection(("localhost", %d))
pooled = dial()
assert talk(pooled) == "hello"`, allowed)
	fn.AllowHosts = []string{fmt.Sprint("localhost:", allowed), "db.example.com:5432", "192.0.2.7:5432"}
	fn.CheckedConnections = fn.AllowHosts[:1]
	s := warm(t, fn, artifact)
	in := s.clone(s.whole())

	if got := ask(t, in, python(`answer = talk(pooled)`)); !strings.HasPrefix(got, "OSError") {
		t.Errorf("the parent's connection says %q in a clone", got)
	}
	expect(t, in, fmt.Sprintf(`socket.create_connection(("127.0.0.1", %d))`, other), refused(syscall.ECONNREFUSED))
	expect(t, in, `socket.create_connection(("192.0.2.8", 5432))`, refused(syscall.ENETUNREACH)) // no packet is sent
	expect(t, in, `socket.create_connection(("192.0.2.7", 5433))`, refused(syscall.ECONNREFUSED))
	expect(t, in, `answer = socket.gethostbyname("db.example.com")`, "127.70.0.1")
	expect(t, in, `socket.gethostbyname("example.com")`, fmt.Sprint("OSError ", -2))

	began := time.Now()
	expect(t, in, `answer = set(map(talk, [dial() for _ in range(60)]))`, "{'hello'}")
	if took := time.Since(began); took < 490*time.Millisecond || accepted.Load() != 61 {
		t.Errorf("%d connections; 60 were made in %v, and those after the first 10 should be 10 ms apart", accepted.Load(), took)
	}
}

func TestCloneTakesRequestsAtOnceUntilTheirTimeout(t *testing.T) {
	s := warmUnruly(t, `import threading; barrier = threading.Barrier(4)`)
	img := s.whole()
	in := s.clone(img)
	var lanes sync.WaitGroup
	for range s.fn.Lanes() {
		lanes.Go(func() {
			if _, err := in.Invoke(context.Background(), nil, python(`barrier.wait()`)); err != nil {
				t.Error(err)
			}
		})
	}
	lanes.Wait()

	s.fn.Timeout = 300 * time.Millisecond
	in = s.clone(img)
	if _, err := in.Invoke(context.Background(), nil, python(`barrier.wait()`)); !errors.Is(err, runtime.ErrLeftRunning) {
		t.Errorf("got %v", err)
	}

	s.fn.Concurrency = 1 // so its next request must not meet that handler
	in = s.clone(img)
	if _, err := in.Invoke(context.Background(), nil, python(`barrier.wait()`)); !errors.Is(err, runtime.ErrTimeout) || runtime.CostsOneRequest(err) {
		t.Errorf("with one lane, got %v", err)
	}
	<-in.Gone()
}

func TestServerThatHangsUpOnOneRequestKeepsItsOthers(t *testing.T) {
	s := warmUnruly(t, `import threading; begun, done = threading.Event(), threading.Event()`)
	in := s.clone(s.whole())
	other := make(chan error)
	go func() {
		_, err := in.Invoke(context.Background(), nil, python(`begun.set(); done.wait()`))
		other <- err
	}()
	_, err := in.Invoke(context.Background(), nil, python(`begun.wait(); request.connection.shutdown(socket.SHUT_RDWR)`))
	if !errors.Is(err, runtime.ErrBadResponse) {
		t.Errorf("the request that was hung up on got %v", err)
	}
	if _, err := in.Invoke(context.Background(), nil, python(`done.set()`)); err != nil {
		t.Errorf("the next request got %v", err)
	}
	if err := <-other; err != nil {
		t.Errorf("the request beside it got %v", err)
	}

	if _, err := in.Invoke(context.Background(), nil, python(`os._exit(1)`)); !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("a request that ended the server got %v", err)
	}
	<-in.Gone()
}
