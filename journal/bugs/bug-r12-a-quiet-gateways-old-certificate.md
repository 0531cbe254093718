# R12: a quiet gateway served its old certificate once more

**Found.** By a model testing a request's way from outside.

**How it showed.** The first client, 30 s after a renewal, got the old one.

**Cause.** Only a handshake began a reading of the files, and did not wait for it.

**Fix.** They are read every 5 s.

**Test.** `TestFirstClientAfterARenewalGetsTheNewCertificate`.
