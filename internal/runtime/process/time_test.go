package process_test

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Each timer is set for so long before the checkpoint that only the snapshot's age
// can bring it on at once.
func TestOverdueTimersHaveRunBeforeTheFirstRequest(t *testing.T) {
	t.Parallel()
	const period = 6 * time.Second
	s := warmUnruly(t, fmt.Sprintf(`
import select, signal, threading
period, fired, offset = %d, set(), time.time() - time.monotonic()
def later(name, wait):
    def run():
        wait()
        sum(range(3_000_000))
        if not os.path.exists(os.environ["FORKTREE_WARMUP"]): fired.add(name)
        else: run()
    threading.Thread(target=run).start()
def timerfd():
    fd, spec = call("timerfd_create", 1, 0), (ctypes.c_long * 4)(0, 0, period, 0)
    call("timerfd_settime", fd, 0, ctypes.addressof(spec), 0)
    os.read(fd, 8)
def alarm():
    signal.alarm(period); signal.sigwait([signal.SIGALRM])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
later("alarm", alarm)
later("epoll", lambda: select.epoll().poll(period))
later("event", lambda: threading.Event().wait(period))
later("select", lambda: select.select([], [], [], period))
later("sleep", lambda: time.sleep(period))
later("timerfd", timerfd)
threading.Timer(3600, fired.add, ["too soon"]).start()`, period/time.Second))
	time.Sleep(period)
	in := s.clone(s.whole())
	if runtime.GOARCH != "amd64" {
		expect(t, in, `fired.add("select")`, "")
	}
	expect(t, in, `answer = sorted(fired)`, "['alarm', 'epoll', 'event', 'select', 'sleep', 'timerfd']")
	expect(t, in, `answer = abs(time.time() - time.monotonic() - offset) < period / 2`, "True")
}

func TestCloneWaitsForItsTimersCalls(t *testing.T) {
	t.Parallel()
	listener, host, _ := upstream(t)
	var price atomic.Int64
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(200 * time.Millisecond)
		fmt.Fprint(w, price.Load())
	}))
	s, warnings, err := deployUnruly(t, fmt.Sprintf(`
import threading, urllib.request
def reload():
    global price
    while True:
        try: price = urllib.request.urlopen("http://%s").read().decode()
        except OSError: pass
        time.sleep(2)
threading.Thread(target=reload).start()`, host), []string{host}, host)
	if err != nil || len(warnings) > 0 {
		t.Fatal(err, strings.Join(warnings, "\n"))
	}
	price.Store(7)
	time.Sleep(2 * time.Second)
	expect(t, s.clone(s.whole()), `answer = price`, "7")
}
