# J1728: a server that reloads nothing gets no instance while its heartbeat fails

Found by a model testing the fixes from outside. It is a regression, and a case of the cost that K11's page names. A server
under `max_age: never` loads a seat map once, and sends the same host a heartbeat every 5 s, whose failure it ignores. The host goes
down while the function has no instance. Every buyer gets 429, and `scale shop 3` fails with none. At 675cce2a, or with no heartbeat,
all are served.

**Promise.** `max_age: never` accepts the snapshot's data at any age. docs/cloning.md says that a clone may serve even if its overdue
reload fails.

**Cause.** Since bab21c9b, `followReloads` takes any failed call to a host of the warm-up for a failed reload. The replica in the
clone's place cannot load the map.

**Fix.** That part of bab21c9b is undone, so K11 is open as before.

**Test.** `TestCloneStartsThoughAHostThatItsClientReconnectsToIsDown` is the nearest. These steps were run again on real nodes.
