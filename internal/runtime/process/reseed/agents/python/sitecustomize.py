"""Loaded by every Python process. OpenSSL is seen to by preload.c. This has each
generator of the module random that the kernel seeded seed itself again in a clone."""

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
    # The life in which the kernel seeded a generator, or None if the program did.
    cls._forktree_life = None
    # The last state that was read from one that the kernel seeded, and its life.
    saved = None, None

    def this_life():
        nonlocal lives
        if not now[0]:
            lives += 1
            now[0] = lives
        return now[0]

    def renew(self):
        life = this_life()
        if self._forktree_life != life:
            base.seed(self)
            self.gauss_next, self._forktree_life = None, life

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
            self._forktree_life = this_life() if by_kernel else None

        def getstate(self):
            nonlocal saved
            if not self._forktree_life:
                return old_getstate(self)
            renew(self)
            state = old_getstate(self)
            saved = state, self._forktree_life
            return state

        def setstate(self, state):  # libraries borrow the shared generator, and put it back
            old_setstate(self, state)
            self._forktree_life = saved[1] if (state, now[0]) == saved else None

    for name in "random", "getrandbits", "gauss", "seed", "getstate", "setstate":
        method = vars(Methods)[name]
        method.__module__, method.__qualname__, method.__doc__ = "random", "Random." + name, getattr(cls, name).__doc__
        setattr(cls, name, method)
        setattr(random, name, getattr(random._inst, name))
    random.seed()
    os.register_at_fork(after_in_child=random.seed)  # as the module does, but with the method above

    # A deploy tells by this mapping that the process's agent is at work.
    with open(os.path.join(_here, "..", "active"), "rb") as active:
        cls._forktree_active = mmap.mmap(active.fileno(), 1, access=mmap.ACCESS_COPY)


_here = os.path.dirname(__file__)
sys.path[:] = [folder for folder in sys.path if folder != _here]
try:
    _watch_generators()
finally:
    # This file has hidden any other of its name.
    _self = sys.modules.pop(__name__)
    try:
        import sitecustomize
    except ImportError as error:
        if error.name != __name__:
            raise
    finally:
        sys.modules.setdefault(__name__, _self)
