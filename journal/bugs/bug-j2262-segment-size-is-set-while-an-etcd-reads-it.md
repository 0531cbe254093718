# J2262: the size of log segments is set while another etcd reads it

Found by CI. A node runs no etcd in its own process, so only tests were affected.

**How it showed.** The race detector reported a write to `wal.SegmentSizeBytes`, and failed the 32 tests of the catalog that were running.

**Cause.** The first voter to write a log set that variable of etcd's. A test's external etcd, in the same process, reads it at each write.

**Fix.** The package sets it as it is initialised.

**Test.** The catalog's tests, under the race detector. They showed it only when an external etcd wrote just before the process's first voter started.

**Another failure on those cores.** `TestLedgerIsLinearizableUnderFaults` failed once under the race detector, on four cores at a load of 130 to 190.
Dials on loopback timed out, a recovery took 78 s, and calls ran into their limit. Its verdict was "Illegal", because it records a failed read as an
empty ledger. The other operations around that read add up. The test is unchanged.
