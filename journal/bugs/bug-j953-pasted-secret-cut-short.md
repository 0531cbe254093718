# J953: a secret of several lines was cut short at the prompt

**How it showed.** A pasted key was stored as its first line, with exit 0, and the rest was left for the shell. Found by a tester.

**Cause.** The prompt reads one line.

**Fix.** If more text follows within a tenth of a second, the command discards it, sets nothing, and says to use a file or a pipe.

**Test.** `TestSecretOfSeveralLinesIsNotCutShortAtThePrompt`, which fails without the fix.

Another tester ran the fix on real nodes, and did not break it.
