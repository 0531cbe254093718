package process_test

import (
	goruntime "runtime"
	"strings"
	"testing"
	"time"
)

// Each of these waits for a length of time, and goes by what the kernel says is left of it.
func TestSleepsCountTheSnapshotsAge(t *testing.T) {
	if goruntime.GOARCH != "amd64" {
		t.Skip("sleeps are told by the registers of x86-64")
	}
	storedAndFrozen(t, countAge)
}

func countAge(t *testing.T, aged ageing) {
	const period = 8 * time.Second
	s := warmUnruly(t, `import signal, subprocess, threading
PERIOD, began, ended = 8, time.monotonic(), {}
def later(name, wait):
    threading.Thread(target=lambda: (wait(), ended.update({name: time.monotonic()})), daemon=True).start()
def retrying(name, seconds, *args):
    left = (ctypes.c_long * 2)(seconds, 0)
    while getattr(libc, name)(*(left if arg == "left" else arg for arg in args)):
        pass
def once_stopped():
    child = subprocess.Popen(["sleep", str(PERIOD)])
    for number in signal.SIGSTOP, signal.SIGCONT:
        time.sleep(0.1); child.send_signal(number)
    child.wait()
later("command", lambda: subprocess.run(["sleep", str(PERIOD)]))
later("stopped", once_stopped)
later("nanosleep", lambda: retrying("syscall", PERIOD, 35, "left", "left"))
later("no remainder", lambda: retrying("nanosleep", PERIOD, "left", None))
later("bare call", lambda: retrying("syscall", PERIOD, 35, "left", None))
later("select", lambda: retrying("select", PERIOD, 0, None, None, None, "left"))
later("due later", lambda: libc.sleep(2 * PERIOD))
later("far off", lambda: libc.sleep(100_000_000))
time.sleep(0.5)`)
	lazy, _ := s.lazy()
	in := aged(s, lazy.Image, period)
	// Without the age, each would have most of its period left.
	expect(t, in, `born = time.monotonic()
while len(ended) < 7 and time.monotonic() < born + 40:
    time.sleep(0.05)
due = dict.fromkeys(ended, PERIOD) | {"due later": 2 * PERIOD}
wrong = []
for name, at in ended.items():
    if not began + due[name] <= at < max(born, began + due[name]) + PERIOD / 2:
        wrong.append(name)
answer = wrong, len(ended)`, "([], 7)")
}

// A large /tmp takes a while to unpack, and CRIU sets the clocks only after that.
func TestSleepLastsByTheClonesClockThoughItsRestoreIsSlow(t *testing.T) {
	if goruntime.GOARCH != "amd64" {
		t.Skip("sleeps are told by the registers of x86-64")
	}
	t.Parallel()
	s := warmUnruly(t, `import threading
for n in range(5000):
    open(f"/tmp/{n}", "w").close()
LENGTH, slept = 12, []
def sleep():
    began = time.monotonic(); libc.sleep(LENGTH); slept.append(time.monotonic() - began)
sleeper = threading.Thread(target=sleep, daemon=True); sleeper.start()`)
	expect(t, s.spare(s.whole())(), `sleeper.join(); answer = min(LENGTH, slept[0])`, "12")
}

// endedInClone returns those of some long sleeps that a new clone has been woken from.
func endedInClone(t *testing.T, sleeps string, then ...string) string {
	if goruntime.GOARCH != "amd64" {
		t.Skip("sleeps are told by the registers of x86-64")
	}
	t.Parallel()
	s := warmUnruly(t, `import threading
HOUR, ended = (ctypes.c_long * 2)(3600, 0), []
for name, sleep in `+sleeps+`.items():
    threading.Thread(target=lambda name=name, sleep=sleep: (sleep(), ended.append(name)), daemon=True).start()
time.sleep(0.5)
`+strings.Join(then, "\n"))
	lazy, _ := s.lazy()
	return ask(t, s.clone(lazy.Image), python(`time.sleep(1); answer = sorted(ended)`))
}

func TestLibrarysSleepThatAsksForNoRemainderLastsInAClone(t *testing.T) {
	if ended := endedInClone(t, `{"usleep": lambda: libc.usleep(2_000_000_000), "nanosleep": lambda: libc.nanosleep(HOUR, None)}`); ended != "[]" {
		t.Errorf("%s ended early", ended)
	}
}

func TestBareSleepThatAsksForNoRemainderLastsInAClone(t *testing.T) {
	if ended := endedInClone(t, `{"system call": lambda: libc.syscall(35, HOUR, None), "clock_nanosleep": lambda: libc.clock_nanosleep(1, 0, HOUR, None)}`); ended != "[]" {
		t.Errorf("%s ended early", ended)
	}
}

func TestBareSleepLastsInACloneThoughItsProcessWasOnceStopped(t *testing.T) {
	const stop = `lambda: (time.sleep(2), os.system(f"kill -STOP {os.getpid()}; sleep 0.1; kill -CONT {os.getpid()}"), time.sleep(3600))`
	if ended := endedInClone(t, `{"system call": lambda: libc.syscall(35, HOUR, None), "stop": `+stop+`}`, "time.sleep(4)"); ended != "[]" {
		t.Errorf("%s ended early", ended)
	}
}

func TestBareSleepCountsWhatHadPassedAtTheCheckpoint(t *testing.T) {
	if goruntime.GOARCH != "amd64" {
		t.Skip("sleeps are told by the registers of x86-64")
	}
	t.Parallel()
	s := warmUnruly(t, `import threading
LENGTH, PASSED, slept = 20, 10, []
def sleep():
    began = time.monotonic(); libc.syscall(35, (ctypes.c_long * 2)(LENGTH, 0), None); slept.extend((began, time.monotonic()))
sleeper = threading.Thread(target=sleep, daemon=True); sleeper.start()
time.sleep(PASSED)`)
	expect(t, s.clone(s.whole()), `born = time.monotonic(); sleeper.join(); began, ended = slept
answer = began + LENGTH <= ended < max(born, began + LENGTH) + PASSED * 0.8`, "True")
}
