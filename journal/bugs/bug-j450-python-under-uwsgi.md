# J450: under uWSGI, every clone drew the same from Python's random

**Seen.** A Flask shop under uWSGI deployed with a warning whose advice it already followed. Two clones drew the same numbers. The rest of Python's agent was missing too, so a pool with `pool_pre_ping` was refused.

**Cause.** The preloaded library names the agent in `PYTHONPATH` if the program has Python's symbols as it starts. uWSGI and Apache load Python later, as a plug-in.

**Fix.** It does so for those two programs as well. Any other that loads Python late is still warned of.

**Test.** `TestPythonThatAWebServerLoadsDrawsItsOwnNumbers`, with uWSGI. Apache with mod_wsgi was run by hand, and its clones made different order codes.
Its deploy still warns, probably of the supervisor, which has loaded Python and does not run it.

**Cost.** A Python before 3.8 in one of those two should print an error about `sitecustomize` as it starts, and go on. That was not run.

**Second reading.** Read, and run only as part of the hunt's set. Nothing was found; a Python before 3.8 and other hosts of Python were not tried.
