# K49: a rollback started clones with a replaced secret

**Found by.** The project had admitted it, and a model reproduced it.

**Seen.** 80 of 83 answers after a rollback used the former password.

**Cause.** Only replicas heeded the mark. A clone has the value in its snapshot's memory.

**Fix.** No clone starts from a snapshot that holds a replaced value; see [M2](bug-m2-older-revision-gets-a-replaced-password.md).

**Test.** `TestRollbackStartsNoReplicaWithAReplacedSecret`, now with clones too.

**Cost.** Such a rollback takes a replica's start time.

## A part of a secret was logged

**Cause.** Only whole lines of a secret were searched for, so the password from a database's address, or the head of a key, was shown.

**Fix.** Any 12 bytes of a secret are hidden, and any 8 that mix letters and digits, however they are escaped. The password in a URL, and
fields that are named as credentials, are secrets by themselves. A URL's host and the names in JSON are left, since errors and logs need them.

**Tests.** `TestEveryLongPartOfASecretIsHidden` and `TestCredentialsInASecretAreHiddenAndItsHostsAreNot`.

**Cost.** An index of five times a secret's size in each instance that prints. Harmless text that a secret also has is blotted out. Shorter
parts are shown: every log has some by chance, and their blots would spell the secret out.

## A part in hex or base64 was logged

**Cause.** Those spellings were made only of whole lines.

**Fix.** The text is decoded at each place, as hex, decimal and base64 at its three offsets, and looked up in the same index.

**Test.** `TestEveryLongPartOfASecretIsHiddenInHexAndBase64`.

**Cost.** A line of 130 bytes took 32 µs to search, and 22 µs before, in one run of each. It takes no more memory.
