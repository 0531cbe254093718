# J1040: a secret of over 4,095 bytes that is pasted at the prompt is cut short, and the command succeeds

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** Run `forktree secret set key` on a terminal, paste one line of 4,364 bytes, and press Enter. That is the length
of an RSA key of 4,096 bits whose PEM file went through `base64 -w0`. The command prints "Set key, at version 1." and exits with
0. A server with `secrets: [key]` that answers with `/run/secrets/key` gives 4,095 bytes. 2 runs of 2, on a pseudo-terminal. A
line of 4,000 bytes arrives whole. No command shows a secret, so the operator cannot see the loss, and running instances get the
broken value at once.

**Promise.** Once `secret set` has succeeded, instances read the new value. A secret may have 16 KiB.

**Cause.** `readSecret` in `internal/cli/secret.go` turns off the echo, but leaves the terminal in canonical mode. There Linux
drops all of a line beyond 4,095 bytes. [J953](bug-j953-pasted-secret-cut-short.md) covered only values of several lines.

**Fix.** A line that fills the terminal's buffer is refused, with the advice to use a file or a pipe, as one of several lines is.
Reading it without the terminal's line mode would take an editor of our own.

**Test.** `TestLongSecretIsNotCutShortAtThePrompt`.
