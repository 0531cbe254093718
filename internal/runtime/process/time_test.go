package process_test

import (
	"fmt"
	"net/http"
	goruntime "runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// Each timer is set for so long before the checkpoint that only the snapshot's age
// can bring it on at once.
func TestOverdueTimersHaveRunBeforeTheFirstRequest(t *testing.T) {
	storedAndFrozen(t, runOverdueTimers)
}

// An ageing returns a clone that first runs after so long.
type ageing func(s *subject, img *image.Image, wait time.Duration) runtime.Instance

// storedAndFrozen lets that time pass before the restore in one subtest, and after it in another.
func storedAndFrozen(t *testing.T, test func(*testing.T, ageing)) {
	stored := func(s *subject, img *image.Image, wait time.Duration) runtime.Instance {
		time.Sleep(wait)
		return s.clone(img)
	}
	frozen := func(s *subject, img *image.Image, wait time.Duration) runtime.Instance {
		wake := s.spare(img)
		time.Sleep(wait)
		return wake()
	}
	inParallel(t, map[string]func(*testing.T){
		"stored": func(t *testing.T) { test(t, stored) },
		"frozen": func(t *testing.T) { test(t, frozen) },
	})
}

func runOverdueTimers(t *testing.T, aged ageing) {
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
	in := aged(s, s.whole(), period)
	if goruntime.GOARCH != "amd64" {
		expect(t, in, `fired.add("select")`, "")
	}
	expect(t, in, `answer = sorted(fired)`, "['alarm', 'epoll', 'event', 'select', 'sleep', 'timerfd']")
	expect(t, in, `answer = abs(time.time() - time.monotonic() - offset) < period / 2`, "True")
}

// The clones start together, so each waits for cores, pages and the relay.
func TestCloneWaitsForItsTimersCalls(t *testing.T) {
	for _, language := range []string{"node", "python", "java"} {
		t.Run(language, func(t *testing.T) {
			fn, artifact := processtest.Shop(t, language)
			listener, host, port := upstream(t)
			listener.SetDeadline(time.Time{})
			var price atomic.Int64
			go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				time.Sleep(50 * time.Millisecond)
				fmt.Fprint(w, price.Load())
			}))
			fn.Env["BACKEND"], fn.AllowHosts, fn.BackgroundHosts = fmt.Sprint("http://127.0.0.1:", port), []string{host}, []string{host}
			checked(&fn)
			s := warm(t, fn, artifact)
			price.Store(7)
			time.Sleep(2 * time.Second) // two of the shop's periods
			lazy, _ := s.lazy()
			var clones sync.WaitGroup
			for range 3 {
				clones.Go(func() {
					for range 5 {
						in := s.clone(lazy.Image)
						if got := ask(t, in, request("GET", "/quote", "")); got != "7" {
							t.Errorf("a clone's first price is %s", got)
						}
						in.Kill()
					}
				})
			}
			clones.Wait()
		})
	}
}

func TestCloneWaitsForWorkThatPassesBetweenItsThreads(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import queue, threading
boxes, done = [queue.SimpleQueue() for _ in range(40)], []
def relay(n):
    while left := boxes[n].get():
        boxes[n - 1].put(left - 1)
    done.append(True)
for n in range(len(boxes)):
    threading.Thread(target=relay, args=[n], daemon=True).start()
def begin():
    while os.path.exists(os.environ["FORKTREE_WARMUP"]):
        libc.poll(None, 0, 3_600_000) # a restore interrupts it
    boxes[0].put(5000)
threading.Thread(target=begin, daemon=True).start()`)
	img := s.whole()
	for range 10 {
		in := s.clone(img)
		expect(t, in, `answer = done`, "[True]")
		in.Kill()
	}
}
