# Q4: a trace cut a sound clone's streams

**Found by** a model judging the promises from clients' records.

**How it showed.** At a spike, a full node reset an open stream within 3 s, though nothing had failed.

**Cause.** The node retired its oldest clone to trace a new one. Grace was owed for three reasons, compared as text, and this was
not among them.

**Fix.** A retirement has a typed cause, and only a faulty instance loses its grace to a successor. No instance with a stream is
replaced for a trace.

**Tests.** `TestNoInstanceWithAStreamIsReplacedForATrace` and `TestStreamsLoseTheirGraceOnlyToAFailureOrAnOutage`.

**Cost.** A full node whose instances all have streams learns no new working set.
