package process_test

import "testing"

// readsCPUTime has a thread and a child use more than a new clone has, and then reads every counter.
const readsCPUTime = `import concurrent.futures, resource, threading
libc.clock.restype = ctypes.c_long
def burn():
    until = time.thread_time() + 0.3
    while time.thread_time() < until: os.stat("/")
def in_child(work):
    if os.fork() == 0: os._exit(work() or 0)
    return os.waitstatus_to_exitcode(os.wait()[1])
def counters():
    read = dict(process=time.process_time(), thread=time.thread_time(), clock=libc.clock(),
                named=time.clock_gettime(time.pthread_getcpuclockid(threading.get_ident())))
    read.update((f"times {i}", value) for i, value in enumerate(os.times()))
    for who in resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN, resource.RUSAGE_THREAD:
        usage = resource.getrusage(who)
        read.update(((who, name), getattr(usage, name)) for name in ("ru_utime", "ru_stime", "ru_minflt", "ru_nvcsw"))
    return read
in_child(burn)
worker = concurrent.futures.ThreadPoolExecutor(1)
before = worker.submit(lambda: burn() or counters()).result()
def fallen(before):
    return [name for name, value in worker.submit(counters).result().items() if value < before[name]]`

func TestCPUTimeOfACloneNeverRunsBackwards(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, readsCPUTime)
	in := s.clone(s.whole())
	expect(t, in, "answer = fallen(before)", "[]")
	// It goes on from there, and a new thread or process still starts from nothing.
	expect(t, in, `worker.submit(burn).result(); answer = time.process_time() >= before["process"] + 0.3`, "True")
	expect(t, in, `answer = time.thread_time() < 0.3, in_child(lambda: int(time.process_time() >= 0.3))`, "(True, 0)")
}
