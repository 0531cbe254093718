# G13: a stalled host stopped every other call

**How it showed.** Each order began one analytics call that nobody waited for. When that host stalled, under a third of the orders were confirmed. Also, 200 queries at once deadlocked for 5 s.

**Cause.** All calls shared 128 slots, first come first served. Stalled calls, or queries that were waiting for a session, took them all.

**Fix.** The SDK shares the slots among destinations (`sdk/internal/host/slots.go`): each takes one only while it has fewer than are free. Waiting for a session, using one and giving it back are three destinations. The node's limit is unchanged, so the new SDK runs on older nodes.

**Test.** `TestStalledDestinationsLeaveSlotsForOthers` and `TestCallsToHostsAndDatabases`.

**Cost and limits.** One host gets 64 calls at once from an instance, not 128. Eight hosts that all stall under many calls still take every slot. An ending life still waits for its stalled calls, up to `grace`.

**Second reading.** Read the code and ran its tests; found nothing.
