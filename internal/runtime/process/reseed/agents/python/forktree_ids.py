"""Loaded by a parent that may call hosts. It notes where the program's own code makes an id,
and says on a signal which of those ids it still holds. See ids.go."""

import _signal
import _socket
import _thread
import gc
import os
import random
import sys

WATCHED, NOTES, KEPT = "/dev/forktree/ids", "/tmp/.forktree-ids", "/tmp/.forktree-kept-%d"
MOST_LOOKS, MOST_FRAMES = 1000, 4
STANDARD = os.path.dirname(os.__file__) + "/"
MAKERS = tuple(STANDARD + name for name in ("uuid.py", "secrets.py", "random.py"))
LOCKS = r"(?<![a-z])(red|sher)?(locks?|leases?|mutex|semaphores?|leader|election)(?![a-z])"

looks, counts, installed = MOST_LOOKS, {}, {}
made = {}  # each id's first bytes by its site, as a list of numbers, in which no search finds them


def packages_in(folder):
    """Returns what pip has installed in a folder, which may be the function's own."""
    if folder not in installed:
        installed[folder] = set()
        for name in os.listdir(folder):
            if name.endswith(".dist-info"):
                with open(os.path.join(folder, name, "RECORD"), errors="replace") as record:
                    installed[folder].update(line.split(",")[0].split("/")[0] for line in record)
    return installed[folder]


def is_own(file):
    if file.startswith((STANDARD, "<frozen", "/forktree/", "/usr/bin/", "/usr/local/bin/")) or "-packages/" in file:
        return False
    folders = (os.path.abspath(entry).rstrip("/") + "/" for entry in sys.path)
    return not any(file.startswith(folder) and file[len(folder):].split("/")[0] in packages_in(folder) for folder in folders)


def is_about_locks(file):
    """Tells a library for locks by the names of its package and module."""
    import re

    return not file.startswith("<") and re.search(LOCKS, file.rpartition("-packages/")[2].lower()) is not None


def describe(frame):
    import linecache

    file = frame.f_code.co_filename
    source = linecache.getline(file, frame.f_lineno)
    for call in "uuid4(", "secrets.", "urandom(", "gethostname(":
        source = source.split(call)[0]
    return " ".join(f"{file}:{frame.f_lineno} {source[-200:]}".split())


def note(kind, value, frame):
    global looks
    looks = looks - 1 if os.path.exists(WATCHED) else 0
    while frame and frame.f_code.co_filename in MAKERS:
        frame = frame.f_back
    if not (looks and frame and (is_own(frame.f_code.co_filename) or kind == "id" and is_about_locks(frame.f_code.co_filename))):
        return
    frames = []
    while frame and len(frames) < MOST_FRAMES:
        if not frames or is_own(frame.f_code.co_filename):
            frames.append(describe(frame))
        frame = frame.f_back
    site = "\t".join(frames)
    place = os.getpid(), site
    counts[place] = counts.get(place, 0) + 1
    if counts[place] <= 2:
        made[place] = list(value[:6])
        with open(NOTES, "a") as notes:
            notes.write(f"{os.getpid()}\t{kind}\t{site}\n")


class Watched:
    """Stands for a built-in function, which does not become a method in a class."""

    def __init__(self, kind, original, module):
        self.kind, self.__wrapped__, self.__module__ = kind, original, module
        self.__name__, self.__qualname__, self.__doc__ = original.__name__, original.__qualname__, original.__doc__

    def __call__(self, *args):
        value = self.__wrapped__(*args)
        if looks > 0 and len(value) >= 4:
            try:
                note(self.kind, value, sys._getframe(1))
            except Exception:  # no note is worth the program's call
                pass
        return value

    def __reduce__(self):
        return self.__name__


def holdings(objects):
    """Yields the texts and short bytes that some objects hold."""
    uuid = getattr(sys.modules.get("uuid"), "UUID", None)
    for holder in objects:
        left = gc.get_referents(holder)
        while left:
            value = left.pop()
            if type(value) is str or type(value) is bytes and len(value) <= 256:
                yield value
            elif type(value) is uuid:
                yield value.hex
            elif type(value) in (dict, tuple) and not gc.is_tracked(value):
                left += gc.get_referents(value)


def report(_, frame):
    import base64

    gc.unfreeze()
    gc.collect()
    objects = gc.get_objects()
    for frame in {**sys._current_frames(), _thread.get_ident(): frame}.values():
        while frame:
            objects.append(list(frame.f_locals.values()))
            frame = frame.f_back
    texts, binary, kept = {}, {}, set()
    for (pid, site), numbers in made.items():
        if pid == os.getpid() and counts[pid, site] == 1 and isinstance(numbers[0], int):
            raw = bytes(numbers)
            for text in raw[:4].hex(), raw[:4].hex().upper(), base64.b64encode(raw).decode(), base64.urlsafe_b64encode(raw).decode():
                texts[text] = binary[text.encode()] = text + "\t" + site
            binary[raw] = raw[:4].hex() + "\t" + site
    for value in holdings(objects):
        for start, line in (texts if type(value) is str else binary).items():
            if start in value:
                kept.add(line)
    with open(KEPT % os.getpid(), "w") as answer:
        answer.write("".join(line + "\n" for line in kept) + "end\n")


os.urandom = random._urandom = Watched("id", os.urandom, "os")
_socket.gethostname = Watched("host", _socket.gethostname, "_socket")
try:
    _signal.signal(16, report)  # SIGSTKFLT, which the kernel never sends
except ValueError:  # this is a further interpreter in its process
    pass
