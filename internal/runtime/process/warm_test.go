package process_test

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	goruntime "runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// parkOnAPageBoundary asks the test, at a port, whether to leave a thread with its
// stack pointer on a page boundary. The machine code is
//
//	and rsp, -4096; mov byte [rdi], 1; again: pause(); jmp again
const parkOnAPageBoundary = `
if socket.create_connection(("localhost", %d)).recv(1) == b"y":
    code = mmap.mmap(-1, PAGE, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    code.write(bytes.fromhex("4881e400f0ffff c60701 b822000000 0f05 ebf7"))
    thread, parked = ctypes.c_ulong(), ctypes.c_byte()
    libc.pthread_create(ctypes.byref(thread), None, ctypes.byref(ctypes.c_char.from_buffer(code)), ctypes.byref(parked))
    while not parked.value:
        time.sleep(0.001)
`

// unluckyServer returns a server whose first few starts meet criu.ErrNothingLazy.
func unluckyServer(t *testing.T, few int64) (_ manifest.Function, artifact []byte, starts *atomic.Int64) {
	fn, artifact := processtest.Unruly(t)
	if version, _ := exec.Command("criu", "--version").Output(); goruntime.GOARCH != "amd64" || !strings.Contains(string(version), "Version: 3.17") {
		t.Skip("this brings out a fault of CRIU 3.17, in x86 code")
	}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	starts = new(atomic.Int64)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			if starts.Add(1) <= few {
				fmt.Fprint(conn, "y")
			}
			conn.Close()
		}
	}()
	port := listener.Addr().(*net.TCPAddr).Port
	fn.Env["BEFORE"], fn.AllowHosts = fmt.Sprintf(parkOnAPageBoundary, port), []string{fmt.Sprint("localhost:", port)}
	warmsUpWithAllHosts(&fn)
	return fn, artifact, starts
}

func TestServerIsWarmedAgainIfNoPageIsLazy(t *testing.T) {
	fn, artifact, starts := unluckyServer(t, 1)
	s := warm(t, fn, artifact)
	if starts.Load() < 2 || s.contents.Memory.Size() == 0 {
		t.Fatalf("after %d starts, the snapshot has %d bytes that a clone can start without", starts.Load(), s.contents.Memory.Size())
	}
	expect(t, s.clone(s.whole()), "answer = look(0, PAGES)", "intact")
}

func TestWarmGivesUpIfNoPageIsEverLazy(t *testing.T) {
	fn, artifact, _ := unluckyServer(t, 1000)
	if _, _, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil); !errors.Is(err, criu.ErrNothingLazy) {
		t.Fatalf("got %v, want %v", err, criu.ErrNothingLazy)
	}
}

func TestServerThatChecksItsHostDeploys(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ allowed, sample, refusal string }{
		{allowed: "127.0.0.1:8080"},
		{allowed: "shop.example", sample: "shop.example"},
		{allowed: "shop.example", refusal: `400, to "Host: 127.0.0.1:8080"`},
	} {
		fn, artifact := processtest.Unruly(t)
		fn.Env["BEFORE"] = `Handler.do_GET = lambda self: Handler.do_POST(self) if self.headers["Host"] == "` + c.allowed + `" else self.send_error(400)`
		if c.sample != "" {
			fn.Sample.Header = map[string][]string{"Host": {c.sample}}
		}
		if c.refusal != "" {
			fn.WarmupTimeout = 10 * time.Second
		}
		_, closer, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil)
		if err == nil {
			closer.Close()
		}
		if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
