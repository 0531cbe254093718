"""Loaded by every Python process. OpenSSL is seen to by preload.c. This has each
generator of the module random, and NumPy's usual ones, seed itself again in a clone,
unless the program gave it a seed that every replica has."""

import os
import sys


def _watch_generators():
    import _random
    import mmap
    import random

    # The page reads as zeros in a new clone or fork. Processes count those from 1.
    page = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
    page.madvise(18)  # MADV_WIPEONFORK
    now = memoryview(page).cast("Q")
    now[0] = lives = 1

    cls, base = random.Random, _random.Random
    draw, draw_bits = base.random, base.getrandbits
    old_seed, old_getstate, old_setstate, old_gauss = cls.seed, cls.getstate, cls.setstate, cls.gauss
    # The life in which a generator was last seen, or None if it is left alone, and
    # the name of the seed that the program gave it, or None if the kernel seeded it.
    cls._forktree_life = cls._forktree_seed = None
    # The last state that was read from one that has a life, with those two.
    saved = None, None, None
    noted = set()

    def this_life():
        nonlocal lives
        if not now[0]:
            lives += 1
            now[0] = lives
        return now[0]

    def note_seed(owner, seed, state):
        """A deploy compares the names with those of a second start."""
        owner._forktree_life, owner._forktree_seed = this_life() if seed is None else None, None
        if seed is None or isinstance(seed, int) and abs(seed) < 1 << 16 or not os.path.exists(_WARMUP):
            return
        name = "%x" % (hash(state()) & (1 << 63) - 1)
        if name not in noted and len(noted) < 256:
            noted.add(name)
            try:
                with open("/tmp/.forktree-seeds", "a") as notes:
                    notes.write(name + "\n")
            except OSError:
                return
        owner._forktree_life, owner._forktree_seed = this_life(), name

    def is_due(owner):
        """Says once in each life whether a generator is to be seeded again."""
        life = this_life()
        if owner._forktree_life in (None, life):
            return False
        owner._forktree_life = life
        if owner._forktree_seed is None:
            return True
        if os.path.exists(_WARMUP):  # a fork of the parent
            return False
        try:
            with open("/dev/forktree/renewed") as renewed:
                due = owner._forktree_seed in renewed.read().split()
        except FileNotFoundError:
            due = False
        owner._forktree_life, owner._forktree_seed = life if due else None, None
        return due

    def renew(self):
        if is_due(self):
            base.seed(self)
            self.gauss_next = None

    class Methods:
        def random(self):
            life = self._forktree_life
            if life and life != now[0]:
                renew(self)
            return draw(self)

        def getrandbits(self, k):
            life = self._forktree_life
            if life and life != now[0]:
                renew(self)
            return draw_bits(self, k)

        def gauss(self, *args, **kwargs):  # it draws one ahead
            if self._forktree_life:
                renew(self)
            return old_gauss(self, *args, **kwargs)

        def seed(self, a=None, *args, **kwargs):
            old_seed(self, a, *args, **kwargs)
            # seed(os.urandom(n)), as in gunicorn's workers, means the same as seed().
            by_kernel = a is None or type(a) is bytes and "urandom" in sys._getframe(1).f_code.co_names
            note_seed(self, None if by_kernel else a, lambda: base.getstate(self))

        def getstate(self):
            nonlocal saved
            if not self._forktree_life:
                return old_getstate(self)
            renew(self)
            state = old_getstate(self)
            saved = state, self._forktree_life, self._forktree_seed
            return state

        def setstate(self, state):  # libraries borrow the shared generator, and put it back
            old_setstate(self, state)
            self._forktree_life, self._forktree_seed = saved[1:] if (state, now[0]) == saved[:2] else (None, None)

    for name in "random", "getrandbits", "gauss", "seed", "getstate", "setstate":
        method = vars(Methods)[name]
        method.__module__, method.__qualname__, method.__doc__ = "random", "Random." + name, getattr(cls, name).__doc__
        setattr(cls, name, method)
        setattr(random, name, getattr(random._inst, name))
    random.seed()
    os.register_at_fork(after_in_child=random.seed)  # as the module does, but with the method above

    watchers = {"numpy.random": _watch_numpy, "bson.objectid": _watch_object_ids, "sqlalchemy.pool.impl": _watch_pools,
                "sqlalchemy.engine.default": _watch_statements, "django.db.backends.base.base": _watch_django,
                "sqlalchemy.pool.base": _watch_records, "redis.client": _watch_pings, "redis.asyncio.client": _watch_pings,
                **{f"pymongo{kind}.client_session": _watch_sessions for kind in ("", ".synchronous", ".asynchronous")},
                **dict.fromkeys(_CHECKING_CLIENTS, _watch_ports),
                "redis.asyncio.connection": _watch_async_redis, "aiohttp.client_proto": _watch_aiohttp}
    sys.meta_path.insert(0, _AfterImport(watchers, lambda module: watchers[module.__name__](module, note_seed, is_due)))

    # A deploy tells by this mapping that the process's agent is at work.
    with open(os.path.join(_here, "..", "active"), "rb") as active:
        cls._forktree_active = mmap.mmap(active.fileno(), 1, access=mmap.ACCESS_COPY)


def _watch_numpy(module, note_seed, is_due):
    """Wraps the module's own functions, and what default_rng returns. The classes are written in C."""
    import functools
    import types

    def guarded(draw, renew):
        @functools.wraps(draw)
        def guard(*args, **kwargs):
            renew(*args[:1])
            return draw(*args, **kwargs)

        return guard

    shared, origin = module.mtrand._rand, types.SimpleNamespace()
    note_seed(origin, None, None)
    for name, draw in list(vars(module).items()):
        if getattr(draw, "__self__", None) is shared and name not in ("seed", "set_state"):
            setattr(module, name, guarded(draw, lambda *_: is_due(origin) and shared.seed()))

    @functools.wraps(shared.seed)
    def seed(seed=None):
        shared.seed(seed)
        note_seed(origin, seed, lambda: tuple(shared.get_state()[1].tolist()))

    module.seed = seed

    def renew(self):
        if is_due(self):
            self.bit_generator.state = type(self.bit_generator)().state

    plain, make = module.Generator, module.default_rng
    methods = {name: guarded(draw, renew) for name, draw in vars(plain).items() if callable(draw) and name[0] != "_"}
    watched = type("Generator", (plain,), {**methods, "__module__": plain.__module__, "_forktree_life": None})

    @functools.wraps(make)
    def default_rng(seed=None):
        made = make(seed)
        if seed is not None and not isinstance(seed, int):
            return made
        made = watched(made.bit_generator)
        note_seed(made, seed, lambda: seed)
        return made

    module.default_rng = default_rng


def _watch_object_ids(module, note_seed, is_due):
    """ObjectId draws its five bytes anew when it finds another process id."""
    cls = module.ObjectId
    if not hasattr(cls, "_random"):
        return
    draw = cls._random
    note_seed(cls, None, None)

    def _random(_):
        if is_due(cls):
            cls._pid = None
        return draw()

    cls._random = classmethod(_random)


def _watch_sessions(module, note_seed, is_due):
    """A session of PyMongo's gets another id in a clone, or MongoDB would take its writes for retries; see senders.go."""
    import uuid

    cls = getattr(module, "_ServerSession", None)
    if cls is None or "session_id" in vars(cls):
        return

    def get(self):
        if is_due(self):
            self._forktree_id = {"id": type(self._forktree_id["id"])(uuid.uuid4().bytes, 4)}
        return self._forktree_id

    def put(self, value):
        note_seed(self, None, None)
        self._forktree_id = value

    cls.session_id, cls._forktree_note = property(get, put), "\0".join(["forktree", "renews", "mongodb"])


def _watch_pools(module, *_):
    """Keeps a note in the parent's memory of whether SQLAlchemy would check each connection before it is next used."""
    import weakref

    cls, pools, note = getattr(module, "QueuePool", None), weakref.WeakKeyDictionary(), bytearray(b"forktree\0pools\0?")
    if not all(hasattr(cls, name) for name in ("_do_get", "_do_return_conn", "checkedout")):
        return

    def noting(method):
        def noted(self, *args):
            try:
                return method(self, *args)
            finally:
                pools[self] = None
                while note[-1] != verdict():  # another thread may come between
                    note[-1] = verdict()

        return noted

    def verdict():
        live = filter(None, [ref() for ref in pools.keyrefs()])
        return ord("+" if all(getattr(pool, "_pre_ping", False) and not pool.checkedout() for pool in live) else "-")

    get, put = cls._do_get, cls._do_return_conn
    is_remote = lambda pool: getattr(getattr(pool, "_dialect", None), "name", None) in _REMOTE
    connection_of = lambda record: getattr(record, "dbapi_connection", None)

    def get_a_live_one(self):
        record = get(self)
        if is_remote(self) and _is_inherited(record, connection_of(record), record.info, idle=False):
            record.invalidate()
        return record

    def put_back(self, record):
        _ask_about_session(record, connection_of(record))
        if is_remote(self) and _is_inherited(record, connection_of(record), record.info, idle=True):
            record.invalidate()
        return put(self, record)

    cls._do_get, cls._do_return_conn = noting(get_a_live_one), noting(put_back)


def _watch_records(module, *_):
    """Has the connection that follows one of the parent's in SQLAlchemy's pool take over its settings."""
    cls = getattr(module, "_ConnectionRecord", None)
    connect = getattr(cls, "_ConnectionRecord__connect", None)

    def connect_and_restore(self, *args, **kwargs):
        connect(self, *args, **kwargs)
        _restore_settings(self, getattr(self, "dbapi_connection", None))

    if connect:
        cls._ConnectionRecord__connect = connect_and_restore


def _watch_statements(module, *_):
    """Shows SQLAlchemy's statements to _note_statement. It empties a record's info for each new connection."""

    def noting(execute):
        def noted(self, cursor, statement, *args, **kwargs):
            context = kwargs.get("context", args[-1] if args else None)
            record = getattr(getattr(context, "_dbapi_connection", None), "_connection_record", None)
            if record is not None:
                _note_statement(record.info, statement)
            return execute(self, cursor, statement, *args, **kwargs)

        return noted

    cls = module.DefaultDialect
    cls.do_execute, cls.do_execute_no_params = noting(cls.do_execute), noting(cls.do_execute_no_params)


def _watch_django(module, *_):
    """Closes a connection of the parent's before its next use, unless it is in a transaction."""
    cls, cursors = module.BaseDatabaseWrapper, module.utils.CursorWrapper
    connect, ensure, close_if_old, execute = cls.connect, cls.ensure_connection, cls.close_if_unusable_or_obsolete, cursors.execute

    def close_if_inherited(self, idle):
        free = self.autocommit and not self.in_atomic_block
        if self.vendor in _REMOTE and _is_inherited(self, self.connection, vars(self), idle and free) and free:
            self.close()

    def connect_and_mark(self):
        _is_inherited(self, None, {}, idle=False)
        connect(self)
        vars(self).pop(_SESSION, None)  # each new connection is sent the same
        _restore_settings(self, self.connection)

    def ensure_a_live_one(self):
        self._forktree_used = True
        if vars(self).get("_forktree_parents"):
            close_if_inherited(self, idle=False)
        return ensure(self)

    def close_or_mark(self):
        close_if_inherited(self, idle=False)
        close_if_old(self)
        if vars(self).pop("_forktree_used", False):
            _ask_about_session(self, self.connection)
        close_if_inherited(self, idle=True)

    def note_and_execute(self, sql, *args, **kwargs):
        _note_statement(vars(self.db), sql)
        return execute(self, sql, *args, **kwargs)

    cls.connect, cls.ensure_connection, cls.close_if_unusable_or_obsolete = connect_and_mark, ensure_a_live_one, close_or_mark
    cursors.execute = note_and_execute


def _watch_ports(module, *_):
    """Keeps a note in memory of each host and port that one of _CHECKING_CLIENTS calls; see pythonsNote."""
    import functools

    class_name, name, place = _CHECKING_CLIENTS[module.__name__]
    cls = getattr(module, class_name, None)
    method = getattr(cls, name, None)
    if method is None:
        return

    @functools.wraps(method)
    def noted(*args, **kwargs):
        result = method(*args, **kwargs)
        try:
            host = args[place].host or ""
            target = host if isinstance(host, bytes) else host.encode(), int(args[place].port)
        except Exception:  # no note is worth the program's call
            return result
        if target not in _port_notes and len(_port_notes) < 256:
            _port_notes[target] = b"forktree\0checks\0%s:%d\0" % target
        return result

    setattr(cls, name, noted)


def _has_ended(holder):
    """Asks the kernel about a socket, or about that of asyncio's transport. Its loop knows only what it saw while it ran."""
    import _socket

    try:
        sock = holder.get_extra_info("socket") if hasattr(holder, "get_extra_info") else holder
        return sock.getsockopt(_socket.IPPROTO_TCP, _socket.TCP_INFO, 1) in (b"\7", b"\10")  # CLOSE, CLOSE_WAIT
    except Exception:  # there is none, or it is not TCP's
        return False


def _watch_async_redis(module, *_):
    """Its pool replaces a connection that has something to read, and an end is that."""

    def asking(can_read):
        async def asks(self, *args, **kwargs):
            return _has_ended(getattr(self, "_writer", None)) or await can_read(self, *args, **kwargs)

        return asks

    _watch_ports(module)
    cls = getattr(module, "Connection", None)
    for name in "can_read", "can_read_destructive":
        if hasattr(cls, name):
            setattr(cls, name, asking(getattr(cls, name)))


def _watch_pings(module, *_):
    """Under TLS a deploy cannot tell Redis's PING from a reload. So a trial clone whose calls
    are held back answers that itself, and whatever the program would send next is seen."""
    import functools

    cls = getattr(module, "Redis", None)
    ping = getattr(cls, "ping", None)
    if ping is None or not hasattr(cls, "execute_command"):
        return

    async def pong():
        return True

    @functools.wraps(ping)
    def ping_unless_held_back(self, *args, **kwargs):
        # A pipeline has a method of its own, which only queues the command.
        if type(self).execute_command is cls.execute_command and os.path.exists(_POOLS_REST):
            return pong() if "asyncio" in module.__name__ else True
        return ping(self, *args, **kwargs)

    cls.ping = ping_unless_held_back


def _watch_aiohttp(module, *_):
    """Its pool drops a connection that is no longer connected."""
    cls = getattr(module, "ResponseHandler", None)
    is_connected = getattr(cls, "is_connected", None)
    if is_connected:
        cls.is_connected = lambda self: is_connected(self) and not _has_ended(self.transport)


def _ask(connection, question):
    """Gives None unless the connection is psycopg's, and there is time left for the question."""
    global _asking_seconds
    import time

    began = time.monotonic()
    try:
        if _asking_seconds > 0 and any(cls.__module__.startswith("psycopg") for cls in connection.__class__.__mro__):
            return question(connection)
    except Exception:  # no note is worth the program's call
        pass
    finally:
        _asking_seconds -= time.monotonic() - began


def _read_session(connection):
    """Has PostgreSQL say whether an idle connection has a lock, and what its settings are; see _SESSION_QUERY."""
    if connection.info.transaction_status == _IDLE:
        pid, locked, settings = _columns(_run(connection, _SESSION_QUERY))
        if pid == connection.info.backend_pid:  # behind a pooler the session may be another client's
            return locked, {name: rest for name, *rest in settings or ()}


def _columns(row):
    return row.values() if isinstance(row, dict) else row


def _changes(first, now):
    """Gives the statements that lead from one set of settings to another. A role is left first, and taken last."""
    resets = [reset for name, (_, _, reset) in first.items() if reset and name not in now]
    return resets[::-1] + [make for name, (value, make, _) in now.items() if name not in first or first[name][0] != value]


def _ask_about_session(holder, connection):
    """Notes what an idle connection of the parent's has been given since its hooks ran, whoever left it there.
    Only the process that opened it asks, since others that have it from a fork might all speak at once."""
    if not _in_parent or not os.path.exists(_WARMUP):
        return
    opener, first = vars(holder).get("_forktree_opened", (None, None))
    now = _ask(connection, _read_session) if opener == os.getpid() else None
    holder._forktree_locked = now and now[0]
    holder._forktree_settings = now and first and _changes(first[1], now[1])


def _hand_on_settings(holder):
    if "_forktree_settings" in vars(holder):
        holder._forktree_due = vars(holder).pop("_forktree_settings")


def _restore_settings(holder, connection):
    """Takes a new connection whose hooks have run. A trial clone whose calls are held back must get as far as the program's own."""
    vars(holder).pop("_forktree_locked", None)
    if _in_parent and os.path.exists(_WARMUP):
        holder._forktree_opened = os.getpid(), _ask(connection, _read_session)
    settings = vars(holder).pop("_forktree_due", None)
    if settings and not os.path.exists(_POOLS_REST):
        for setting in settings:
            try:
                _run(connection, setting)
            except Exception:  # PostgreSQL may refuse one, such as a superuser's that a stored function made
                if connection.closed:
                    raise


def _run(connection, statement):
    try:
        with connection.cursor() as cursor:
            cursor.execute(statement)
            return cursor.description and cursor.fetchone()
    finally:
        connection.commit()


def _note_statement(notes, statement):
    """Keeps the parent's statements that leave something in a session. One that is sent twice on a connection
    is the program's habit, and a new connection gets it too. The node looks for PostgreSQL's locks itself."""
    global _in_parent
    _in_parent = _in_parent and os.path.exists(_WARMUP)
    if not _in_parent or not isinstance(statement, str):
        return
    import re

    text, session = statement.lower(), notes.get(_SESSION, set())
    if "release_lock(" in text:
        session -= {earlier for earlier in session if "get_lock(" in earlier}
    elif re.search(_LASTING, text, re.DOTALL) and len(session) < 256:
        (_habits if text in session else notes.setdefault(_SESSION, session)).add(text)


def _is_inherited(holder, connection, notes, idle):
    """Says once in a clone that it was asked the same in the parent, of a connection that held nothing. There it marks
    the socket of an idle one, so that the deploy knows which ones clones replace; see pooledPriority and lockedPriority."""
    if connection is None:  # the program has closed it
        vars(holder).pop("_forktree_settings", None)
    if not os.path.exists(_WARMUP):
        _hand_on_settings(holder)
        return vars(holder).pop("_forktree_parents", False)
    holder._forktree_parents = notes.get(_SESSION, _habits) <= _habits
    priority = 0 if not idle else 3 if vars(holder).get("_forktree_locked") else 5 if holder._forktree_parents else 0
    import _socket

    try:
        fd = getattr(connection, "_sock", connection).fileno()  # the former is PyMySQL's
        blocks, sock = os.get_blocking(fd), _socket.socket(fileno=fd)
        try:
            if _has_ended(sock):  # the node has closed it, and a timer is about to replace it
                _hand_on_settings(holder)
            sock.setsockopt(_socket.SOL_SOCKET, _socket.SO_PRIORITY, priority)
            if priority == 3:
                sock.setsockopt(_socket.IPPROTO_TCP, _socket.TCP_LINGER2, 47)
        finally:
            os.set_blocking(sock.detach(), blocks)  # a default timeout changes that
    except Exception:  # it is closed, or its driver hides the socket, and trial clones must show the replacement
        pass
    return False


class _AfterImport:
    """Calls a function with each of some modules once that has been run, and before its importer gets it."""

    def __init__(self, names, then):
        self.names, self.then = names, then

    def find_spec(self, name, path=None, target=None):
        if name not in self.names:
            return None
        from importlib.machinery import PathFinder

        spec = PathFinder.find_spec(name, path, target)
        if spec and hasattr(spec.loader, "exec_module"):
            run = spec.loader.exec_module
            spec.loader.exec_module = lambda module: (run(module), module.__name__ == name and self.then(module))
        return spec


_WARMUP, _POOLS_REST = "/etc/forktree-warmup", "/dev/forktree/pools-rest"
_REMOTE = "postgresql", "mysql", "mariadb"  # a database in the server's own memory would end with its connection
_LASTING = (r"(^|;)\s*(set\s+(?!local\b|transaction\b|constraints\b)|use\s|prepare\s|create\s+(\w+\s+)?temp(orary)?\s(?!.*on commit drop))"
            r"|\bset_config\s*\((?![^)]*\btrue\s*\))|\bget_lock\(")
_SESSION, _habits, _in_parent = "_forktree_session", set(), True
_asking_seconds = 3  # that are left, since start-up may give back a connection very often
_IDLE = 0  # as libpq has it
# It gives the session's process, whether that has a lock, and each setting's name and value with statements that make and reset it.
# Those that are left out are the driver's, or name one connection. The comment tells the node that this loads nothing.
_SESSION_QUERY = """/* forktree */ select pg_backend_pid() as pid,
    exists(select 1 from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()) as locked,
    array_agg(array[name, current_setting(name), format('/* forktree */ select set_config(%L, %L, false)', name, current_setting(name)),
        format('/* forktree */ select set_config(%L, null, false)', name)] order by name = 'role') as settings
from (select name from pg_settings where source = 'session' and name !~ '^(application_name|client_encoding|transaction_)'
    union select 'role' where current_setting('role') <> 'none') as changed"""
# These look whether a pooled connection has been closed before they use it. Each module has a class,
# a method that is called on the way to a connection, and the place of its argument that has the host and port.
_CHECKING_CLIENTS = {
    "redis.connection": ("Connection", "_connect", 0),
    "redis.asyncio.connection": ("Connection", "_connect", 0),
    "urllib3.connectionpool": ("HTTPConnectionPool", "_get_conn", 0),
    "httpcore._models": ("Origin", "__init__", 0),
    "aiohttp.connector": ("BaseConnector", "_get", 1),
}
_port_notes = {}
_here = os.path.dirname(__file__)
try:
    _watch_generators()
    if os.path.exists("/dev/forktree/ids"):
        import forktree_ids  # noqa: F401
finally:
    sys.path[:] = [folder for folder in sys.path if folder != _here]
    # This file has hidden any other of its name.
    _self = sys.modules.pop(__name__)
    try:
        import sitecustomize
    except ImportError as error:
        if error.name != __name__:
            raise
    finally:
        sys.modules.setdefault(__name__, _self)
