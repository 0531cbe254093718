# J1048: `secret set` keeps the carriage return of a file that was saved on Windows

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** Save `password-1` in `key.txt` with a CRLF line end, and run `forktree secret set db < key.txt`, as in the
command's help. It succeeds with no warning, and a server with `secret_env: {DB: db}` gets `password-1\r`. 3 runs of 3. With LF it
gets `password-1`. No command shows the value, so a host that refuses it gives the only sign.

**Promise.** The value comes from standard input, "less one final newline". Only `--from-file` takes the bytes exactly.

**Cause.** `readSecret` in `internal/cli/secret.go` removes only `\n`.

**Fix.** Text from standard input loses a final CRLF and a leading byte order mark. `--from-file` still takes the bytes exactly.

**Test.** `TestSecretThatWasSavedOnWindowsIsTheSame`.
