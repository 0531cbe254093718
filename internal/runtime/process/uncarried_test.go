package process_test

import (
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Each kind of event waits: of a folder and of a file, of files that are gone, and of watches that have ended.
const causesEvents = `import struct, select
os.makedirs(top + "/a/sub"); os.mkdir(top + "/b"); os.chdir(top)
def write(name, text):
    with open(name, "w") as file: file.write(text)
def events(queue):
    found, cookies, raw = [], [0], os.read(queue, 1 << 20) if select.select([queue], [], [], 0)[0] else b""
    while raw:
        watch, mask, cookie, size = struct.unpack("iIII", raw[:16])
        cookies += [cookie] * (cookie not in cookies)
        if not (mask >> 30 and mask & 0x31): # the node reads folders too
            found.append((watch, hex(mask), cookies.index(cookie), raw[16:16 + size].rstrip(b"\0")))
        raw = raw[16 + size:]
    while found and int(found[-1][1], 16) & 0x31: found.pop() # and files, once the server is ready
    return found
for name in "a/prices", "replaced", "moved", "once": write(name, "10")
queue, emptied = libc.inotify_init1(0), libc.inotify_init1(0)
for name in b"a", b"b", b"a/prices", b"replaced", b"moved": libc.inotify_add_watch(queue, name, heard)
libc.inotify_add_watch(queue, b"once", 0x80000002); libc.inotify_add_watch(emptied, b"a", heard)
write("a/prices", "12"); open("a/prices").read(); os.chmod("a/prices", 0o640); write("once", "11")
write("a/new", "13"); os.rename("a/new", "b/new"); os.rename("b/new", "replaced"); os.rename("moved", "a/moved")
os.rename("a/sub", "a/folder"); os.mkdir("b/gone"); os.rmdir("b/gone"); os.symlink("/etc/passwd", b"b/link\xff"); events(emptied)`

// Each case has a replica answer too, which shows what is right.
func TestCloneHasWhatWaitedInTheKernel(t *testing.T) {
	compare := func(t *testing.T, s *subject, questions ...string) {
		replica, clone := s.replica(s.whole()), s.clone(s.whole())
		for _, question := range questions {
			want := ask(t, replica, python(question))
			if !strings.Contains(want, "12") {
				t.Errorf("a replica answers %s", want)
			}
			expect(t, clone, question, want)
		}
	}
	aboutEvents := []string{
		`answer = events(queue), events(emptied), open("a/prices").read()`,
		`write("b/later", ""); answer = events(queue), events(emptied), libc.inotify_add_watch(queue, b"once", 2), open("a/prices").read()`,
		`answer = sorted((at, sorted(a + b)) for at, a, b in os.walk(top)), os.listdir("/tmp"), os.stat("a/prices").st_mode, open("a/prices").read()`,
	}
	inParallel(t, map[string]func(*testing.T){
		"events": func(t *testing.T) {
			compare(t, warmUnruly(t, "top, heard = '/tmp/top', 0xfff\n"+causesEvents), aboutEvents...)
		},
		"events in an image": func(t *testing.T) { // CRIU's search for the watched files would add to those of reading
			fn, bundle := unrulyImage(t, v1.Config{}, "top, heard = '/app/top', 0xfce\n"+causesEvents)
			compare(t, warm(t, fn, bundle), aboutEvents...)
		},
		"events that cannot happen again": func(t *testing.T) {
			s := warmUnruly(t, "top, heard = '/tmp/top', 0xfff\n"+causesEvents+`; libc.inotify_add_watch(queue, b"b", 0x306)
for _ in range(int(open("/proc/sys/fs/inotify/max_queued_events").read()) // 2): os.mkdir("b/many"); os.rmdir("b/many")`)
			expect(t, s.clone(s.whole()), `os.mkdir("b/later"); answer = events(queue), os.listdir("/tmp")`,
				"([(-1, '0x4000', 0, b''), (2, '0x40000100', 0, b'later')], ['top'])")
		},
		"datagrams": func(t *testing.T) {
			compare(t, warmUnruly(t, `import select
queues = []
for port, (family, at, to) in enumerate([(2, "127.0.0.1", "127.0.0.1"), (2, "0.0.0.0", "127.0.0.1"), (10, "::", "::1"), (10, "::", "::ffff:127.0.0.1")], 7000):
    queue, sender = socket.socket(family, socket.SOCK_DGRAM), socket.socket(family, socket.SOCK_DGRAM)
    queue.bind((at, port)); sender.bind((at, port + 100)); queues.append(queue)
    sender.sendto(b"12", (to, port)); queue.sendto(b"", (to, port)); sender.sendto(b"long" * 15000, (to, port))
queues[0].connect(("127.0.0.1", 7100)); twin = queues[1].dup()
def waiting(queue):
    while select.select([queue], [], [], 0)[0]: data, sender = queue.recvfrom(1 << 16); yield data[:4], len(data), sender`),
				`answer = [list(waiting(queue)) for queue in queues[1:]], next(waiting(queues[0]))`)
		},
	})
}

func TestOverdueTimersKeepTheirSchedules(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import signal, struct, threading
ticks, timers = set(), [ctypes.c_void_p(), ctypes.c_void_p()]
for number in 10, 12, 14: signal.signal(number, lambda number, _: ticks.add(number))
for timer, event in zip(timers, [(10, 0, 0), (12, 4, threading.get_native_id())]): # for the process, and for a thread
    libc.timer_create(1, ctypes.create_string_buffer(struct.pack("Qiii", 0, *event), 64), ctypes.byref(timer))
def left(timer):
    times = (ctypes.c_long * 4)(); libc.timer_gettime(timer, times); return times[2] + times[3] / 1e9
def on_schedule(left):
    first, left, last = time.monotonic(), left(), time.monotonic()
    return left == 0 or (last + left - early + 0.2) // 4 > (first + left - late - 0.2) // 4
early = time.monotonic(); signal.setitimer(signal.ITIMER_REAL, 4, 4)
for timer in timers: libc.timer_settime(timer, 0, (ctypes.c_long * 4)(4, 0, 4, 0), None)
late = time.monotonic()`)
	time.Sleep(5 * time.Second)
	in := s.clone(s.whole())
	expect(t, in, `answer = sorted(ticks)`, "[10, 12, 14]")
	expect(t, in, `answer = on_schedule(lambda: signal.getitimer(signal.ITIMER_REAL)[0]), [on_schedule(lambda: left(t)) for t in timers]`, "(True, [True, True])")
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

func TestReplicaWithAnotherHTTPServerRunsAChildThatMayReadNothing(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, "pass")
	fn.Command = []string{testenv.Tool(t, "node"), "-e", `const flags = ['--permission', '--experimental-permission'].filter((f) => process.allowedNodeEnvironmentFlags.has(f));
const run = () => require('child_process').spawnSync(process.execPath, [...flags.slice(0, 1), '-e', '0']).status;
require('net').createServer((c) => c.on('error', () => {}).once('data', () => c.end('HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n' + run()))).listen(8080);`}
	s := packaged(t, fn, artifact)
	if status := ask(t, s.replica(s.whole()), drawPath); status != "0" {
		t.Errorf("the child exited with %s", status)
	}
}

func TestWorkerOfNodeKeepsItsOwnLimit(t *testing.T) {
	const server = `import { Worker } from 'worker_threads'; import http from 'http'; import net from 'net'; import v8 from 'v8';
const job = "require('worker_threads').parentPort.postMessage(require('v8').getHeapStatistics().heap_size_limit)";
const limit = (options) => new Promise((done) => new Worker(job, { eval: true, ...options }).on('message', done));
const limits = async () => [await limit({ resourceLimits: { maxOldGenerationSizeMb: 32 } }), await limit(), v8.getHeapStatistics().heap_size_limit]
  .map((bytes) => Math.floor(bytes / 2 ** 28)).join();
`
	node := []string{testenv.Tool(t, "node"), "server.mjs"}
	expectLimits := func(t *testing.T, in runtime.Instance) {
		if got := ask(t, in, drawPath); got != "0,2,2" {
			t.Errorf("in units of 256 MB, a worker with a limit of 32 MB, one with none and the main thread may take %s", got)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"with its own HTTP server": func(t *testing.T) {
			s := must(deploySource(t, "server.mjs", server+`http.createServer(async (q, r) => r.end(q.url === '/draw' ? await limits() : '')).listen(8080);`, "", node))
			expectLimits(t, s.clone(s.whole()))
			expectLimits(t, s.replica(s.whole()))
		},
		"with another": func(t *testing.T) {
			fn, artifact := unrulyFolder(t, "pass")
			fn.Env["SERVER"] = server + `const text = await limits();
net.createServer((c) => c.on('error', () => {}).once('data', () => c.end('HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n' + text))).listen(8080);`
			fn.MemoryLimitBytes, fn.Command = 512<<20, []string{"sh", "-c", `cd /tmp; printenv SERVER >server.mjs; exec ` + strings.Join(node, " ")}
			s := packaged(t, fn, artifact)
			expectLimits(t, s.replica(s.whole()))
		},
	})
}
