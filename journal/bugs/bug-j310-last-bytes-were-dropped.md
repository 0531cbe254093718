# J310: what a server sent just before a close was lost in a short cut

**Seen.** A server wrote to a limited host that was cut off, and closed the connection. The host was back after 15 s, and never got the bytes. From a normal server it would have.

**Cause.** The fix of [J150](bug-j150-host-that-is-cut-off.md) had the kernel give up after 10 s, to free the port for a handshake.

**Fix.** Bytes are resent for as long as the kernel likes. The permit is freed once the old port is answered, or other ports have been for as long as the host was silent. The kernel's pauses double, so it has resent by then.

**Test.** `TestHostThatIsCutOffStillHasItsLimit` now also checks what arrived, and failed before.

**Cost.** After a long silence a permit with unsent bytes may stay away as long again, and two minutes at most.

**Second reading.** The test was run and passed, and is stricter than before. The waits were only read, and no fault was found.
