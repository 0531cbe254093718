package process_test

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Each case has a replica answer first, which shows that the program is right.
func TestCloneHasWhatWaitedInTheKernel(t *testing.T) {
	compare := func(t *testing.T, bug *testenv.Bug, before string, age time.Duration, question, want string) {
		s := warmUnruly(t, before)
		replica := s.replica(s.whole())
		time.Sleep(age)
		expect(t, replica, question, want)
		if got := ask(t, s.clone(s.whole()), python(question)); got != want {
			bug.Errorf("a clone answers %s, and a replica %s", got, want)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"events and datagrams": func(t *testing.T) {
			compare(t, testenv.KnownBug(t, "Y5"), `import select
watch = libc.inotify_init1(0); libc.inotify_add_watch(watch, b"/tmp", 0x100); os.mknod("/tmp/prices")
own = socket.socket(type=socket.SOCK_DGRAM); own.bind(("127.0.0.1", 0)); own.sendto(b"12", own.getsockname())`,
				0, `answer = len(select.select([watch, own], [], [], 0)[0])`, "2")
		},
		"the schedule of an overdue alarm": func(t *testing.T) {
			compare(t, testenv.KnownBug(t, "Y4"), `import signal
signal.signal(signal.SIGALRM, lambda *_: None)
early = time.monotonic(); signal.setitimer(signal.ITIMER_REAL, 4, 4); late = time.monotonic()`,
				5*time.Second, `first, left, last = time.monotonic(), signal.getitimer(signal.ITIMER_REAL)[0], time.monotonic()
answer = left == 0 or (last + left - early + 0.2) // 4 > (first + left - late - 0.2) // 4`, "True")
		},
	})
}

func TestTimerOfAThreadThatHasEndedDoesNotStopADeploy(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import signal, struct, threading
made, fired = [], threading.Event()
def make():
    timer, event = ctypes.c_void_p(), ctypes.create_string_buffer(struct.pack("Qiii", 0, 14, 4, threading.get_native_id()), 64) # SIGEV_THREAD_ID
    if libc.timer_create(1, event, ctypes.byref(timer)) == 0: made.append(timer)
def stay():
    signal.pthread_sigmask(signal.SIG_BLOCK, [14]); make(); signal.sigwait([14]); fired.set()
thread = threading.Thread(target=make); thread.start(); thread.join()
threading.Thread(target=stay).start()
while len(made) < 2: time.sleep(0.01)`)
	expect(t, s.clone(s.whole()), `libc.timer_settime(made[1], 0, (ctypes.c_long * 4)(0, 0, 0, 1), None); answer = fired.wait(20)`, "True")
}

func TestWorkerOfNodeKeepsItsOwnLimit(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, "pass")
	fn.MemoryLimitBytes, fn.Command = 512<<20, []string{testenv.Tool(t, "node"), "-e", `
const job = "require('worker_threads').parentPort.postMessage(require('v8').getHeapStatistics().heap_size_limit)";
new (require('worker_threads').Worker)(job, {eval: true, resourceLimits: {maxOldGenerationSizeMb: 32}})
  .on('message', limit => require('http').createServer((_, out) => out.end(String(limit < 256 << 20))).listen(8080));`}
	s, bug := packaged(t, fn, artifact), testenv.KnownBug(t, "S6")
	if ask(t, s.replica(s.whole()), drawPath) != "true" {
		bug.Errorf("a worker with a limit of 32 MB may take the whole instance's")
	}
}
