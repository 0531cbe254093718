"""Gives the process unusual state of every kind that a server may have, and says what has changed since.

Each probe sets something up, and returns a function that reads it.
"""

import ctypes, fcntl, mmap, os, queue, resource, select, signal, socket, struct, termios, threading, time  # noqa: E401

libc = ctypes.CDLL(None, use_errno=True)
probes, kept = {}, []
NUMBERS = {"x86_64": {"membarrier": 324, "get_robust_list": 274}, "aarch64": {"membarrier": 283, "get_robust_list": 100}}[os.uname().machine]


def probe(set_up):
    found = set_up()
    probes.update({f"{set_up.__name__}.{k}": v for k, v in found.items()} if isinstance(found, dict) else {set_up.__name__: found})


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
    return result


def filled(size, call):
    buffer = ctypes.create_string_buffer(size)
    checked(call(buffer))
    return buffer.raw


def lines(path, *starts):
    with open(path) as file:
        return sorted(" ".join(line.split()) for line in file if line.startswith(starts))


def fdinfo(fd, *starts):
    return lambda: lines(f"/proc/self/fdinfo/{fd}", *starts)


def create(name, flags=0):
    fd = os.open("/tmp/" + name, os.O_RDWR | os.O_CREAT | flags)
    os.write(fd, b"0123456789")
    return fd


def waiting(fd):
    return fcntl.ioctl(fd, termios.FIONREAD, bytes(4))


def set_up_all():
    @probe
    def signals():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2, signal.SIGRTMIN])
        os.kill(os.getpid(), signal.SIGUSR2)
        signal.raise_signal(signal.SIGRTMIN)
        kept.append(ctypes.create_string_buffer(1 << 16))
        checked(libc.sigaltstack(struct.pack("PiN", ctypes.addressof(kept[-1]), 0, 1 << 16), None))
        return {
            "masks": lambda: lines("/proc/thread-self/status", "SigPnd", "ShdPnd", "SigBlk", "SigIgn", "SigCgt"),
            "stack": lambda: filled(24, lambda b: libc.sigaltstack(None, b)),
            "fd": fdinfo(checked(libc.signalfd(-1, struct.pack("Q120x", 1 << 11), 0)), "sigmask"),
        }

    @probe
    def timers():
        day, timer = struct.pack("4l", 86400, 5, 86400, 0), ctypes.c_void_p()
        signal.setitimer(signal.ITIMER_REAL, 86400, 7)
        signal.setitimer(signal.ITIMER_PROF, 86400, 8)
        checked(libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(timer)))
        checked(libc.timer_settime(timer, 0, day, None))
        fd = checked(libc.timerfd_create(time.CLOCK_MONOTONIC, 0))
        checked(libc.timerfd_settime(fd, 0, day, None))
        hours = lambda raw: (raw[:16], round(struct.unpack("4l", raw)[2] / 3600))
        return {
            "interval": lambda: [(round(t[0] / 3600), t[1]) for t in map(signal.getitimer, (signal.ITIMER_REAL, signal.ITIMER_PROF))],
            "posix": lambda: hours(filled(32, lambda b: libc.timer_gettime(timer, b))),
            "fd": lambda: hours(filled(32, lambda b: libc.timerfd_gettime(fd, b))),
        }

    @probe
    def process():
        resource.setrlimit(resource.RLIMIT_NOFILE, (1234, 2345))
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, resource.RLIM_INFINITY))
        os.umask(0o027)
        os.mkdir("/tmp/here")
        os.chdir("/tmp/here")
        os.nice(1)
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        with open("/proc/self/oom_score_adj", "w") as file:
            file.write("777")
        libc.prctl(15, b"probed"), libc.prctl(29, 12345), libc.prctl(36, 1), libc.prctl(41, 1, 0, 0, 0)
        libc.personality(0x0040000)
        ctypes.CDLL("libm.so.6").fesetround(0xC00 if os.uname().machine == "x86_64" else 0xC00000)
        checked(libc.syscall(NUMBERS["membarrier"], 1 << 4, 0, 0))
        while time.process_time() < 0.5:
            pass
        return {
            "limits": lambda: lines("/proc/self/limits", "Max"),
            "status": lambda: lines("/proc/thread-self/status", "Name", "Umask", "Uid", "Gid", "Groups", "Cap", "NoNew"),
            "filters": lambda: lines("/proc/thread-self/status", "Seccomp"),
            "huge_pages": lambda: libc.prctl(42, 0, 0, 0, 0),
            "ids": lambda: (os.getpid(), os.getppid(), os.getsid(0), os.getpgrp(), threading.get_native_id(), socket.gethostname()),
            "folder": os.getcwd,
            "program": lambda: [os.readlink("/proc/self/exe")] + [open("/proc/self/" + n, "rb").read() for n in ("cmdline", "environ")],
            "auxv": lambda: open("/proc/self/auxv", "rb").read().rstrip(b"\0"),
            "priority": lambda: (os.nice(0), os.sched_getscheduler(0), lines("/proc/self/oom_score_adj", "")),
            "affinity": lambda: os.sched_getaffinity(0),
            "dumpable": lambda: libc.prctl(3),
            "timer_slack": lambda: libc.prctl(30),
            "subreaper": lambda: filled(4, lambda b: libc.prctl(37, b)),
            "personality": lambda: libc.personality(-1),
            "rounding": lambda: (1 / float(10)).hex(),
            "membarrier": lambda: libc.syscall(NUMBERS["membarrier"], 1 << 3, 0, 0),
            "robust_futexes": lambda: filled(16, lambda b: libc.syscall(NUMBERS["get_robust_list"], 0, b, ctypes.byref(b, 8))),
            "cpu_time": lambda: time.process_time() >= 0.5,
            "descriptors": lambda: [fcntl.fcntl(fd, fcntl.F_GETFD) for fd in range(20)],
        }

    @probe
    def descriptors():
        plain, appending, deleted = create("plain"), create("appending", os.O_APPEND | os.O_NONBLOCK), create("deleted")
        os.lseek(plain, 3, os.SEEK_SET)
        os.unlink("/tmp/deleted")
        twin = os.dup(plain)
        sealed = os.memfd_create("sealed", os.MFD_ALLOW_SEALING)
        os.write(sealed, b"sealed")
        fcntl.fcntl(sealed, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW)
        out, into = os.pipe()
        fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 1 << 17)
        os.write(into, b"piped")
        event = os.eventfd(5, os.EFD_NONBLOCK)
        epoll = select.epoll()
        epoll.register(out, select.EPOLLIN)
        epoll.register(into, select.EPOLLIN | select.EPOLLET | select.EPOLLONESHOT)
        kept.append(epoll)

        def taken():
            os.eventfd_write(event, count := os.eventfd_read(event))
            return count

        return {
            "offsets": fdinfo(plain, "pos", "flags"),
            "appending": fdinfo(appending, "pos", "flags"),
            "duplicate": lambda: (os.lseek(plain, 1, os.SEEK_CUR), os.lseek(twin, -1, os.SEEK_CUR)),
            "deleted": lambda: (os.pread(deleted, 99, 0), os.fstat(deleted).st_nlink, os.path.exists("/tmp/deleted")),
            "memfd": lambda: (os.pread(sealed, 99, 0), fcntl.fcntl(sealed, fcntl.F_GET_SEALS)),
            "pipe": lambda: (waiting(out), fcntl.fcntl(out, fcntl.F_GETPIPE_SZ)),
            "eventfd": taken,
            "epoll": lambda: ([line.split(" pos")[0] for line in fdinfo(epoll.fileno(), "tfd")()], epoll.poll(0)),
        }

    @probe
    def locks():
        whole, posix, described = create("flock"), create("posix"), create("ofd")
        fcntl.flock(whole, fcntl.LOCK_EX)
        fcntl.lockf(posix, fcntl.LOCK_SH, 3, 2)
        fcntl.fcntl(described, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 1, 4, 0))
        return lambda: [w[2:6] + w[7:] for fd in (whole, posix, described) for w in map(str.split, fdinfo(fd, "lock")())]

    @probe
    def files():
        for n in range(3):  # inode numbers then have gaps, and do not follow the names
            os.close(create("gone")), os.unlink("/tmp/gone")
        os.mkdir("/tmp/tree")
        os.close(create("tree/file"))
        os.chmod("/tmp/tree", 0o3770)
        os.link("/tmp/tree/file", "/tmp/link")
        os.symlink("tree/file", "/tmp/symlink")
        os.mkfifo("/tmp/fifo")
        os.close(create("sparse")), os.truncate("/tmp/sparse", 1 << 20)
        os.utime("/tmp/link", ns=(4_000_000_000_123456789, 1_500_000_000_987654321))
        names = ["/tmp/" + n for n in ("tree", "tree/file", "link", "symlink", "fifo", "sparse")]
        each = lambda names, *fields: lambda: [getattr(os.lstat(n), f) for n in names for f in fields]
        watch = checked(libc.inotify_init1(os.O_NONBLOCK))
        checked(libc.inotify_add_watch(watch, b"/tmp/here", 0x100))

        def watched():
            os.mkdir("/tmp/here/new"), os.rmdir("/tmp/here/new")
            return os.read(watch, 999)

        return {
            "modified": each(names + ["/app", "/app/state.py", "/etc/hosts"], "st_mtime_ns"),
            "accessed": each(["/tmp/link"], "st_atime_ns"),
            "changed": each(names, "st_ctime_ns"),
            "modes": each(names + ["/tmp"], "st_mode", "st_uid", "st_gid", "st_nlink"),
            "blocks": each(["/tmp/sparse"], "st_size", "st_blocks"),
            "inodes": each(names, "st_ino"),
            "watched": watched,
        }

    @probe
    def memory():
        shared, locked = mmap.mmap(-1, 8192), mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE)
        mapped = mmap.mmap(create("mapped"), 10)
        shared[:2], mapped[:2] = b"sh", b"ma"
        address = ctypes.addressof(ctypes.c_char.from_buffer(locked))
        checked(libc.mlock(ctypes.c_void_p(address), 4096))
        locked[0] = 1
        return {
            "shared": lambda: (shared[:2], mapped[:], open("/tmp/mapped", "rb").read()),
            "locked": lambda: (locked[0], lines("/proc/self/status", "VmLck")),
        }

    @probe
    def sockets():
        S, found = socket, {}
        general = dict(SO_REUSEADDR=1, SO_REUSEPORT=1, SO_KEEPALIVE=1, SO_RCVBUF=50000, SO_SNDBUF=60000, SO_OOBINLINE=1, SO_PRIORITY=3,
                       SO_RCVLOWAT=2, SO_LINGER=struct.pack("ii", 1, 5), SO_RCVTIMEO=struct.pack("ll", 3, 0), SO_SNDTIMEO=struct.pack("ll", 4, 0))
        tcp = dict(TCP_NODELAY=1, TCP_CORK=1, TCP_KEEPIDLE=11, TCP_KEEPINTVL=12, TCP_KEEPCNT=13, TCP_DEFER_ACCEPT=3, TCP_FASTOPEN=9, TCP_MAXSEG=1200,
                   TCP_USER_TIMEOUT=5000, TCP_NOTSENT_LOWAT=9000, TCP_SYNCNT=2, TCP_LINGER2=7, TCP_WINDOW_CLAMP=30000, TCP_CONGESTION=b"reno")
        ip, ip6 = dict(IP_TOS=16, IP_TTL=9), dict(IPV6_V6ONLY=1, IPV6_UNICAST_HOPS=9, IPV6_TCLASS=16)
        levels = dict(SO=S.SOL_SOCKET, TCP=S.SOL_TCP, IP=S.SOL_IP, IPV6=S.IPPROTO_IPV6)
        for kind, family, style, address, options in [
            ("tcp", S.AF_INET, S.SOCK_STREAM, ("127.0.0.1", 0), ip | general | tcp),
            ("tcp6", S.AF_INET6, S.SOCK_STREAM, ("::", 0), ip6 | general | tcp),
            ("udp", S.AF_INET, S.SOCK_DGRAM, ("127.0.0.1", 0), ip | dict(SO_BROADCAST=1, IP_RECVTOS=1, IP_MULTICAST_TTL=3, IP_MULTICAST_LOOP=0)),
            ("unix", S.AF_UNIX, S.SOCK_STREAM, "/tmp/socket", dict(SO_PASSCRED=1, SO_SNDBUF=60000)),
            ("abstract", S.AF_UNIX, S.SOCK_DGRAM, "\0name", {}),
        ]:
            s = S.socket(family, style)
            for name, value in options.items():
                option = levels[name.split("_")[0]], getattr(S, name)
                s.setsockopt(*option, value)
                found[f"{kind}.{name}"] = lambda s=s, option=option: s.getsockopt(*option, 16)
            s.bind(address)
            if style == S.SOCK_STREAM:
                s.listen(77)
            found[kind] = lambda s=s: (s.getsockname(), s.getsockopt(S.SOL_SOCKET, S.SO_ACCEPTCONN))
            if kind == "tcp":
                found["backlog"] = lambda s=s: s.getsockopt(S.SOL_TCP, S.TCP_INFO, 32)[28:]
        near, far = S.socketpair()
        near.send(b"queued")
        near.shutdown(S.SHUT_WR)
        return found | {
            "pair": lambda: (near.fileno(), far.recv(99, S.MSG_PEEK)),
            "peer": lambda: far.getsockopt(S.SOL_SOCKET, S.SO_PEERCRED, 12),
            "file": lambda: (os.stat("/tmp/socket").st_mode, os.stat("/tmp/socket").st_uid),
        }


def read_all():
    def read(probe):
        try:
            return probe()
        except OSError as error:
            return error

    return {name: read(probe) for name, probe in probes.items()}


def live():
    """Much of the state is a thread's, so one thread sets it up and reads it."""
    try:
        set_up_all()
        before = read_all()
        replies.put([(name, value) for name, value in before.items() if isinstance(value, OSError)])
    except Exception as error:
        replies.put(error)
        raise
    while asked.get():
        replies.put("".join(f"{name}: {before[name]!r} became {now!r}\n" for name, now in read_all().items() if now != before[name]))


def changes():
    asked.put(True)
    return replies.get()


asked, replies = queue.Queue(), queue.Queue()
signal.signal(signal.SIGUSR1, print)  # only the first thread may do these
signal.signal(signal.SIGALRM, signal.SIG_IGN)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
threading.Thread(target=live, daemon=True).start()
failed = replies.get()
assert not failed, failed
