# J1546: `secret set` stores a text file in UTF-16 with its mark, zero bytes and line end

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** Save `password-1` as UTF-16 with a byte order mark and CRLF, which is what Windows PowerShell's `>` writes. Run
`forktree secret set db < key.txt`. It succeeds with no warning, and a server reads 26 bytes in `/run/secrets/db`. 2 runs of 2. As
UTF-8 with a mark and CRLF, it reads `password-1`. No command shows the value.

**Promise.** Text from standard input loses a final CRLF and a leading byte order mark, as J1048 has it. Only `--from-file` takes
the bytes exactly.

**Cause.** `asTyped` in `internal/cli/secret.go` takes all that is not UTF-8 for binary data. An ignore file in UTF-16 is decoded.

**Fix.** Input with the mark of UTF-16 is decoded, if it then ends in a line end or is all ASCII. Random bytes that only begin with the
mark stay as they are.

**Test.** `TestSecretThatWasSavedOnWindowsIsTheSame` has three more cases.
