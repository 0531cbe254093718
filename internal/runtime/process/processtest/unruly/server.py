"""Runs the Python in a request's body, and answers with the value of `answer`.

BEFORE is run at start-up. No request touches `area` unless it asks to.
"""

import ctypes, http.server, mmap, os, socket, time  # noqa: E401, F401

PAGE, PAGES = mmap.PAGESIZE, 1024
libc = ctypes.CDLL(None, use_errno=True)
libc.mremap.restype = libc.mmap.restype = ctypes.c_long

area = mmap.mmap(-1, PAGES * PAGE, flags=mmap.MAP_PRIVATE)
base = ctypes.addressof(ctypes.c_char.from_buffer(area))
for n in range(PAGES):
    ctypes.memset(base + n * PAGE, 1 + n % 251, PAGE)


def look(first, count, at=None):
    """Says what some of area's pages hold, wherever they are now."""
    found = set()
    for i in range(count):
        page = ctypes.string_at((at or base + first * PAGE) + i * PAGE, PAGE)
        found.add({bytes(PAGE): "zeros", bytes([1 + (first + i) % 251]) * PAGE: "intact"}.get(page, "wrong"))
    return " ".join(sorted(found))


def call(name, *args):
    result = getattr(libc, name)(*map(ctypes.c_long, args))
    if result == -1:
        raise OSError(ctypes.get_errno(), name)
    return result


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        scope = {"answer": "", "request": self}
        try:
            exec(self.rfile.read(int(self.headers["Content-Length"] or 0)), globals(), scope)
        except OSError as error:
            scope["answer"] = f"OSError {error.errno}"
        body = str(scope["answer"]).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    do_POST = do_GET


exec(os.environ["BEFORE"])
http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
