# H9: a URL-encoded secret was logged

**Seen.** A password that had been through `encodeURIComponent` showed in `forktree logs`.

**Cause.** The redactor knew Go's two URL spellings, and other encoders escape other bytes.

**Fix.** Each byte of each spelling may stand as itself or as an escape: `%XX` in either case, once or twice over, `+`, or a backslash's. Upper-case hexadecimal and
URL-safe base64 are spellings too.

**Test.** `TestSecretIsHiddenWhicheverOfItsBytesAreEscaped`.

**Cost, and what is left.** The search takes more steps for each byte, on at most 50 lines a second from an instance. HTML's entities are not searched for.

**Second reading.** Ran the reproduction; the search was only read. Nothing found.
