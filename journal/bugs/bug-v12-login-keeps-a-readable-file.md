# V12: `login` put the token in a file that all could read

**Found by** a model testing the operator's tools from outside.

**How it showed.** A `client.json` with mode 644 kept that mode.

**Cause.** `os.WriteFile` sets only a new file's mode.

**Fix.** The mode is set before the token is written.

**Test.** `TestLoginMakesAFileThatWasThereBeforePrivate`.

**Cost, and what failed.** Nothing. The library renameio was tried, but its `WriteFile` keeps an existing file's mode too.
