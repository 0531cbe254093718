# J784: a backup by the recipe could lack the main revision

**How it showed.** The second pass came 11 minutes after etcd was saved, beside regular refreshes; or at once, after a `delete`. The restored function had no copy. Found by a tester of the operator's tools.

**Cause.** The saved catalog names copies that the running cluster then removes, and the recipe set no limit.

**Fix.** The recipe now ends only with a pass that is within ten minutes of its save, with no deletion between. Otherwise both are repeated.

**Test.** Only the recipe changed, so no test fails without it. `TestBackupHoldsEveryKeptRevision` follows it, and so did the tester's run that passed.

**Cost.** A slow backup may need another pass. Nothing checks that the operator kept to the ten minutes; `status` fails after a restore that lacks a revision.

**Second reading.** A tester only read this one, against every place that removes a stored copy. A listed copy counts as wanted until its revision stops being kept, so it has the full ten minutes. A patch or an unlisted copy may go a minute sooner, and a restore needs neither. Nothing was found.
