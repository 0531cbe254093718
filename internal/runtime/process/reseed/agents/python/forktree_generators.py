"""Loaded by sitecustomize.py. OpenSSL is seen to by preload.c. This has each
generator of the module random, and NumPy's usual ones, seed itself again in a clone,
unless the clone has seeded it itself."""

import os
import sys

from forktree_imports import AfterImport


def watch_generators():
    import _random
    import mmap
    import random

    # The page reads as zeros in a new clone or fork. Each of those begins a generation, counted from 1.
    page = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
    page.madvise(18)  # MADV_WIPEONFORK
    now = memoryview(page).cast("Q")
    generations, cloned = 0, False

    cls, base = random.Random, _random.Random
    draw, draw_bits = base.random, base.getrandbits
    old_seed, old_getstate, old_setstate, old_gauss = cls.seed, cls.getstate, cls.setstate, cls.gauss
    # The generation in which a generator was last seen, or None if it is left alone, and whether the program chose its seed.
    cls._forktree_generation, cls._forktree_chosen = None, False

    def generation() -> int:
        nonlocal generations
        if not now[0]:
            generations += 1
            now[0] = generations
        return now[0]

    def in_parent() -> bool:
        nonlocal cloned
        cloned = cloned or not os.path.exists(_WARMUP)
        return not cloned

    def note_seed(owner: object, chosen: bool) -> None:
        current = generation()
        owner._forktree_generation, owner._forktree_chosen = None if chosen and not in_parent() else current, chosen

    def is_due(owner: object) -> bool:
        """Says once in each generation whether a generator is to be seeded again. A fork keeps a seed that was chosen."""
        current = generation()
        if owner._forktree_generation in (None, current):
            return False
        owner._forktree_generation = current
        return not (owner._forktree_chosen and in_parent())

    def renew(self):
        if is_due(self):
            base.seed(self)
            self.gauss_next = None

    class Methods:
        def random(self):
            seen = self._forktree_generation
            if seen and seen != now[0]:
                renew(self)
            return draw(self)

        def getrandbits(self, k):
            seen = self._forktree_generation
            if seen and seen != now[0]:
                renew(self)
            return draw_bits(self, k)

        def gauss(self, *args, **kwargs):  # it draws one ahead
            if self._forktree_generation:
                renew(self)
            return old_gauss(self, *args, **kwargs)

        def seed(self, a=None, *args, **kwargs):
            old_seed(self, a, *args, **kwargs)
            note_seed(self, a is not None)

        def getstate(self):
            if self._forktree_generation:
                renew(self)
            return old_getstate(self)

        def setstate(self, state):
            old_setstate(self, state)
            note_seed(self, True)

    for name in "random", "getrandbits", "gauss", "seed", "getstate", "setstate":
        method = vars(Methods)[name]
        method.__module__, method.__qualname__, method.__doc__ = "random", "Random." + name, getattr(cls, name).__doc__
        setattr(cls, name, method)
        setattr(random, name, getattr(random._inst, name))
    random.seed()
    os.register_at_fork(after_in_child=random.seed)  # as the module does, but with the method above

    watchers = {"numpy.random": _watch_numpy, "bson.objectid": _watch_object_ids,
                **{f"pymongo{kind}.client_session": _watch_sessions for kind in ("", ".synchronous", ".asynchronous")}}
    sys.meta_path.insert(0, AfterImport(watchers, lambda module: watchers[module.__name__](module, note_seed, is_due)))

    # A deploy tells by this mapping that the process's agent is at work.
    with open(os.path.join(_here, "..", "active"), "rb") as active:
        cls._forktree_active = mmap.mmap(active.fileno(), 1, access=mmap.ACCESS_COPY)


def _watch_numpy(module, note_seed, is_due):
    """Covers the shared generator, what default_rng returns, and copies of a Generator. The classes are
    written in C, but every way to draw takes the bit generator's lock, whose class can be replaced."""
    import functools
    import importlib
    import threading
    from typing import Any, Callable

    class RenewingLock:
        _forktree_generation = None  # until it is armed

        def __init__(self) -> None:
            self.held = threading.RLock()

        def arm(self, renew: Callable[[], None], chosen: bool) -> None:
            self.renew = renew
            note_seed(self, chosen)

        def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
            got = self.held.acquire(blocking, timeout)
            if got and is_due(self):
                self.renew()
            return got

        def release(self, *_: object) -> None:
            self.held.release()

        __enter__, __exit__ = acquire, release

    makers = importlib.import_module(module.BitGenerator.__module__)
    makers.Lock = makers.RLock = RenewingLock  # versions differ in which they call
    shared = module.mtrand._rand
    shared.__init__()
    origin = shared._bit_generator.lock
    origin.arm(shared.seed, False)
    plain_seed = module.seed

    @functools.wraps(shared.seed)
    def seed(seed=None):
        note_seed(origin, True)
        plain_seed(seed)
        note_seed(origin, seed is not None)

    @functools.wraps(shared.set_state)
    def set_state(state):
        note_seed(origin, True)
        shared.set_state(state)

    @functools.wraps(shared.get_state)
    def get_state(legacy: bool = True) -> Any:
        with origin:
            return shared.get_state(legacy)

    module.seed, module.set_state, module.get_state = seed, set_state, get_state

    plain, make = module.Generator, module.default_rng
    bits_of = plain.bit_generator.__get__

    def locked(read: Callable[..., Any]) -> Callable[..., Any]:
        def method(self: Any, *args: Any, **kwargs: Any) -> Any:
            with bits_of(self).lock:
                pass
            return read(self, *args, **kwargs)

        return method

    # These reach the state without a draw.
    readers = {name: locked(getattr(plain, name)) for name in ("__reduce__", "spawn") if hasattr(plain, name)}
    watched = type("Generator", (plain,), {**readers, "bit_generator": property(locked(bits_of)), "__module__": plain.__module__})

    def watch(bits: Any, chosen: bool, owns_seeds: bool = True) -> Any:
        def renew() -> None:
            bits.state = type(bits)().state
            if owns_seeds and isinstance(bits._seed_seq, module.SeedSequence):  # from which it spawns
                bits._seed_seq.__init__()

        if isinstance(bits.lock, RenewingLock) and not bits.lock._forktree_generation:
            bits.lock.arm(renew, chosen)
        return watched(bits)

    @functools.wraps(make)
    def default_rng(seed=None):
        made = make(seed)
        lent = isinstance(seed, (module.SeedSequence, module.BitGenerator))  # the program may seed others from that sequence
        return made if made is seed else watch(made.bit_generator, seed is not None, not lent)

    def set_bit_generator(bitgen: Any) -> None:
        def renew() -> None:
            bitgen.state = type(bitgen)().state
            shared.__init__(bitgen)  # which drops a number that was drawn ahead

        nonlocal origin
        shared.__init__(bitgen)
        origin = bitgen.lock
        origin.arm(renew, True)

    if hasattr(module, "set_bit_generator"):
        module.set_bit_generator = set_bit_generator

    pickling = importlib.import_module("numpy.random._pickle")
    remake = pickling.__generator_ctor

    @functools.wraps(remake)
    def remake_watched(*args: Any, **kwargs: Any) -> Any:
        return watch(remake(*args, **kwargs).bit_generator, True)

    module.default_rng, pickling.__generator_ctor = default_rng, remake_watched


def _watch_object_ids(module, note_seed, is_due):
    """ObjectId draws its five bytes anew when it finds another process id."""
    cls = module.ObjectId
    if not hasattr(cls, "_random"):
        return
    draw = cls._random
    note_seed(cls, False)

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
        note_seed(self, False)
        self._forktree_id = value

    cls.session_id, cls._forktree_note = property(get, put), "\0".join(["forktree", "renews", "mongodb"])


_WARMUP = "/etc/forktree-warmup"
_here = os.path.dirname(__file__)
