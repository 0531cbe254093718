# V9: a deploy's refusal named another function to a limited token

**Found by** a model testing the operator's tools from outside.

**How it showed.** It got "the host new.example.com belongs to the function merger-plans".

**Cause.** Answers were narrowed to the token, and errors were not.

**Fix.** Errors that name an owner pass the same check, and say "another function".

**Test.** `TestLimitedTokenGainsNothingFromASettingOrARefusal`.

**Cost, and what failed.** Nothing.
