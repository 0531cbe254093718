"""Loaded by every Python process, of any version. Only a cloned server has forktree_generators.py beside it."""

import os
import sys


def _leave_the_environment():
    """Gives a replica, and whatever it starts, the PYTHONPATH that it was deployed with."""
    first, _, rest = os.environ.get("PYTHONPATH", "").partition(":")
    if first == _here and rest:
        os.environ["PYTHONPATH"] = rest
    elif first == _here:
        del os.environ["PYTHONPATH"]


_here = os.path.dirname(__file__)
try:
    import forktree_answers
    import forktree_exits

    if os.path.exists(os.path.join(_here, "forktree_generators.py")):
        import forktree_generators

        forktree_generators.watch_generators()
    else:
        _leave_the_environment()
finally:
    sys.path[:] = [folder for folder in sys.path if folder != _here]
    # This file has hidden any other of its name.
    _self = sys.modules.pop(__name__)
    try:
        import sitecustomize
    except ImportError as error:
        if getattr(error, "name", __name__) != __name__:
            raise
    finally:
        sys.modules.setdefault(__name__, _self)
