# K2: a renewal published a server whose first load had failed

**Found by.** The project had admitted it. A model that reread eased tests saw that one had probably met it.

**Seen.** A host accepted the connection, and then gave an error or cut the call. The server went on, and replaced clones that had
their data.

**Cause.** The relay saw only whether a server's connections were accepted.

**Fix.** It shows both directions to [the record of a start](../decisions/evidence-for-unwatched-starts.md).

**Test.** `TestRenewalThatIsAnsweredWithAnErrorTakesNoDataFromRunningClones`, `TestStartIsJudgedAgainstTheOneBefore`.
`TestRenewalDuringAnOutageTakesNoDataFromRunningClones` cuts open calls again, as it did before it was eased.

**Cost, and what is left.** Under a server's TLS, or in a protocol that the node does not read, an error that is about as long as the
data still passes.
