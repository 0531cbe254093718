# J1842: `secret set` stores only the first 8,194 characters of a value in UTF-16, and succeeds

Found by a model testing the operator's tools from outside. A text of 9,600 characters, the size of a key with its chain, is saved
as Windows PowerShell does and piped to `secret set pem`. The command prints "Set pem", and a server reads 8,194 bytes. In UTF-8 it is whole.

**Promise.** Once `secret set` has succeeded, instances read the new value. A value may have 16 KiB, and a longer one is refused.

**Cause.** `readSecret` stops at 16,390 bytes, and leaves it to `CheckSecret` to refuse that length. Since d85dbefc, `asTyped` halves it first.

**Fix.** It reads twice as much, so that what was cut is still too long once it is halved.

**Test.** `TestLongSecretInUTF16IsWholeOrRefused` failed before.
