# F1: trial clones were killed with their jobs

**Showed.** A server began its queue consumer in `after_clone`. Each deploy and each rotation lost three jobs, one for each trial clone.

**Cause.** Trial clones, the parent and clones whose start failed all ended with SIGKILL, though their calls were real.

**Fix.** Whatever can reach a host ends with SIGTERM and `grace` (`dismiss` and `letFinish`, and `Stop` in `preflight` and `dispatch`), also when a step times out or the deploy
is cancelled. After a good checkpoint the parent's work is in the snapshot, so a clone with no hook and no request ends in its place (`finishParentsWork`).
Since endings are real now, everything that is judged by held-back calls is judged before the first such trial clone.

**Test.** `TestWhateverTookAJobFinishesIt`, which lost three jobs and one before.

**Cost.** With `allow_hosts`, one more restore in a deploy, and up to four times `grace` for a server that ignores SIGTERM. Calls on SIGTERM now reach their hosts during a deploy.
A parent is still killed if the deploy is cancelled during the checkpoint itself, or if its files cannot be packed.

**Second reading.** Read, and deployed Express, Fastify, Flask, Django, FastAPI, Sinatra, PHP, Java and Go servers, most against PostgreSQL or Redis under TLS, and several with an orderly end on SIGTERM. Nothing was found; no job queue was run but the tests'.
