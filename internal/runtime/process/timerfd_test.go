package process_test

import (
	"testing"
	"time"
)

func TestTimerfdsOfACloneAreThoseOfAPausedProgram(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import select
def arm(fd, first, period=0, absolute=0):
    spec = (ctypes.c_long * 4)(period, 0, int(first), int(first % 1 * 1e9))
    call("timerfd_settime", fd, absolute, ctypes.addressof(spec), 0)
    return fd
def timer(*args, **more): return arm(call("timerfd_create", 1, 0), *args, **more)
def ticks(fd): return int.from_bytes(os.read(fd, 8), "little") if select.select([fd], [], [], 0)[0] else 0
def due(fd):
    spec = (ctypes.c_long * 4)()
    call("timerfd_gettime", fd, ctypes.addressof(spec))
    return time.monotonic() + spec[2] + spec[3] / 1e9
began = time.monotonic()
unread, missed = timer(began + 0.01, 4, absolute=1), timer(3, 4)
cancelled, fired, later = arm(timer(began + 100, absolute=1), 0, absolute=1), timer(began + 0.01, absolute=1), timer(began + 9000, absolute=1)
os.read(fired, 8)
def lateness(fd, first):
    count = 0
    while True: # until no tick has come between the two readings
        next = due(fd)
        if not (more := ticks(fd)): return next - began - first - 4 * count
        count += more`)
	time.Sleep(10 * time.Second)
	in := s.clone(s.whole())
	expect(t, in, `answer = [ticks(fd) for fd in (cancelled, fired, later)]`, "[0, 0, 0]")
	expect(t, in, `late = lateness(unread, 0), lateness(missed, 3), due(later) - began - 9000
answer = [by for by in late if not -0.001 < by < 4]`, "[]")
}
