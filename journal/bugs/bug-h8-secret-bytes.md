# H8: `secret_env` changed a secret that is not UTF-8

**Seen.** A key of 16 random bytes arrived with replacement characters.

**Cause.** The order to the warden had the environment as JSON strings.

**Fix.** Arguments and variables travel as bytes (`warden.Words`). Nothing that is stored changes.

**Test.** `TestSecretVariableArrivesByteForByte`.

**Second reading.** Ran the reproduction, and read the encoding. Nothing found.
