"""Has the standard library's servers reset the connection of a handler that fails. They would end it as after
a whole answer, which is all that ends one with no length. Any version of Python may run this file."""

import os
import sys

from forktree_imports import AfterImport

_FORKTREE = "169.254.7.1"
_SIOCOUTQNSD = 0x894B


def _reset(connection):
    """What has been written goes first, since it may be a whole answer that states its length."""
    import fcntl
    import select
    import socket
    import struct

    try:
        if not str(connection.getpeername()[0]).endswith(_FORKTREE):
            return
        ended = select.poll()
        ended.register(connection, 0)
        while any(fcntl.ioctl(connection, _SIOCOUTQNSD, bytes(4))) and not ended.poll(10):
            pass
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with socket.socket(connection.family) as unconnected:  # close would wait for the handler's files
            os.dup2(unconnected.fileno(), connection.fileno(), inheritable=False)
    except (OSError, AttributeError, IndexError):
        pass  # it is closed, or is no connection


def _watch_socketserver(module):
    finish = module.BaseServer.finish_request

    def finish_request(self, request, client_address):
        try:
            return finish(self, request, client_address)
        except Exception:
            _reset(request)
            raise

    module.BaseServer.finish_request = finish_request


def _watch_wsgiref(module):
    """That catches the handler's exception itself."""
    handle = module.BaseHandler.handle_error

    def handle_error(self):
        if self.headers_sent:
            _reset(getattr(getattr(self, "stdout", None), "_sock", None))
        return handle(self)

    module.BaseHandler.handle_error = handle_error


if sys.version_info >= (3, 6):
    _watchers = {"socketserver": _watch_socketserver, "wsgiref.handlers": _watch_wsgiref}
    sys.meta_path.insert(0, AfterImport(_watchers, lambda module: _watchers[module.__name__](module)))
