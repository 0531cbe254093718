# V7: an instance's last words were lost if no newline followed

**Found by** a model testing the operator's tools from outside.

**How it showed.** They were in neither `logs` nor the deploy's error.

**Cause.** A line was passed on only at its newline.

**Fix.** Both runtimes pass on the rest when the process has gone, redacted as a line that was cut.

**Test.** `TestLastLineNeedsNoNewline` and `TestNeitherErrorsNorLastWordsOfAServerAreLostOrLeak`.

**Cost, and what failed.** Last words that end as a secret begins lose those characters.
