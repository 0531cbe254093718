# I7: one bad certificate pair stopped the renewal of all the others

**How it showed.** One of two pairs lost its key file. The other was renewed, and its old certificate was still served.

**Cause.** `Certificates.read` returned at the first error.

**Fix.** Each pair is read by itself, and a bad one keeps what it had. At the start any bad pair is still an error.

**Test.** `TestABadPairKeepsItsCertificateAndTheOthersAreRenewed`. The case that first showed it was run again, and passed.

**Second reading.** Only read, and its test run. Nothing was found.
