"""Sees to it that a handler of SIGTERM can end its server. Any version of Python may run this file."""

import sys

_SIGTERM = 15


def _left_the_handler(traceback):
    """Says whether an exception came out of a handler of SIGTERM. The handler may have
    replaced itself by then, or deleted its arguments, so either sign will do."""
    import _signal

    handler = _signal.getsignal(_SIGTERM)
    code = getattr(getattr(handler, "func", handler), "__code__", None)  # func is a partial's
    while traceback:
        frame, traceback = traceback.tb_frame, traceback.tb_next
        values = [value for local in frame.f_locals.values() for value in (local if type(local) is tuple else [local])]
        has_number = any(type(value) is int and value == _SIGTERM for value in values)
        if frame.f_code is code or has_number and any(type(value) is type(frame) for value in values):
            return True
    return False


def _raise_in(frame, error):
    """Raises error as soon as frame goes on, as if the signal had come only then."""

    def throw(*_):
        raise error

    frame.f_trace, frame.f_trace_opcodes = throw, True
    sys.settrace(lambda *_: None)  # Python ends the tracing when throw has raised


def _keep_exits():
    """Python runs a signal's handler wherever the main thread is. In a finalizer or a weak
    reference's callback it ignores what the handler raises, even sys.exit, and the server runs on."""
    report, here = getattr(sys, "unraisablehook", None) or sys.__unraisablehook__, sys._getframe
    if getattr(report, "_forktree", False):
        return

    def hook(ignored):
        interrupted = here().f_back
        if interrupted and _left_the_handler(ignored.exc_traceback):
            _raise_in(interrupted, ignored.exc_value)
        else:
            report(ignored)

    hook._forktree, sys.unraisablehook = True, hook


def _guard_handlers():
    """A program may replace the hook. So it is put back in front as a handler of SIGTERM raises, and the program sees its own handlers."""
    import _signal

    install, installed = _signal.signal, _signal.getsignal

    class Guard:
        def __init__(self, handler):
            self.handler = handler

        def __call__(self, number, frame):
            try:
                return self.handler(number, frame)
            except BaseException:
                _keep_exits()
                raise

    def bare(handler):
        return handler.handler if type(handler) is Guard else handler

    def signal(number, handler):
        return bare(install(number, Guard(handler) if number == _SIGTERM and callable(handler) else handler))

    def getsignal(number):
        return bare(installed(number))

    signal.__doc__, getsignal.__doc__ = install.__doc__, installed.__doc__
    _signal.signal, _signal.getsignal = signal, getsignal


if hasattr(sys, "unraisablehook"):  # since 3.8
    _keep_exits()
    _guard_handlers()
