# J771: an interrupted command hid that it may have taken effect

**How it showed.** Ctrl-C during a deploy, rollback or delete printed only "interrupted", though the change was then made. `deploy --help` says that a function stays as it was unless the error says otherwise. Found by a tester of the clients.

**Cause.** Once the context had ended, that one word replaced every error.

**Fix.** The message says that any change that was sent may have been made. The client cannot know more without waiting.

**Test.** `TestInterruptedCommandSaysThatItMayHaveTakenEffect`. The case that first showed it was run again on real nodes, and passed.

**Cost.** Commands that only read print the sentence too.

**Second reading.** A tester interrupted a real deploy, which printed the sentence and exited with 130, and `logs -f`, which still ends quietly. The new test has no timing in it.
