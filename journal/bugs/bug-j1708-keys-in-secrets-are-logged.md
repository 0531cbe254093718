# J1708: a key is logged whole if its secret has it as a URL's user, or as a name in JSON

Found by a model testing the fixes from outside. It is no regression. One secret is `https://KEY:@pay.example/`, and another is
`{"KEY": "acme"}`. A server takes the keys out, of 32 and 27 bytes, and prints them. `forktree logs` shows both.

**Promise.** threat-model.md: any 12 of a secret's bytes in a row are blotted out, and any 8 that mix letters and digits.

**Cause.** `parts.add` drops a URL's user and host, and every name in JSON, however long and random. `credential` takes a user only if no colon
follows it, which by reading also leaves out `https://TOKEN:x-oauth-basic@host`.

**Fix.** A run of 20 or more letters and digits, with a digit, counts as a part of the secret wherever it stands, unless it is short
lower-case words joined by underscores.

**Test.** `TestKeyIsHiddenWhereverItStandsInItsSecret`.
