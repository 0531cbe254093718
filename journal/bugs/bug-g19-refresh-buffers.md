# G19: what a refresh buffered was sent by every life

**How it showed.** An audit entry from `OnRefresh` was sent about once for each life.

**Cause.** A refresh was captured without finishing its work.

**Fix.** After its hooks, a refresh gives each ticker that is shorter than the grace one round, runs the flush hooks and waits for work, as
a deploy does. The snapshot's timers then keep their old times.

**Tests.** `TestRefreshSendsWhatItBuffersBeforeItsSnapshot`.

**Cost and limits.** A refresh can make those loops' calls, and change more memory. A buffer that only a slower loop empties is found as a
background call, unless its host is listed.

**Second reading.** Read the code, and ran its test and the reproduction; found nothing.
