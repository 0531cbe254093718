# J474: handshakes of TLS were warned of as repeating ids

**Showed.** A server whose sample opens a connection under TLS, as PHP's does, was warned that its call "looks random, and some of its values came up in both clones".

**Cause.** The ciphers and headers of a handshake are the same in each clone, and were compared.

**Fix.** Of TLS, only the random bytes of a hello are compared.

**Test.** `TestOnlyTheRandomBytesOfTLSAreComparedAsIDs`. A hello that repeats is still found.

**Second reading.** Only read. Nothing was found.
