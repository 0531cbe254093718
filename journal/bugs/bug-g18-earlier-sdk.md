# G18: a project with 0.1's SDK deployed with 0.1's wrong answers

**How it showed.** A project carries its own copy of the SDK. With that of 0.1, a deadline guard charged 30 of 30 buyers too late.

**Cause.** Nothing looked at the SDK's age.

**Fix.** By refusal, since the faults are in the project's own copy. A module that has the SDK's functions and lacks its newest export is
refused, with the command that updates it. That includes the SDK from before these fixes. Other guests, and stored snapshots, are not
affected.

**Tests.** `TestFunctionWithAnEarlierSDKIsRefused`.

**Cost and limits.** Every project with its own copy needs `forktree new --update-sdk` once.

**Second reading.** Made a snapshot with the release before, then cloned it, wore it out and refreshed it three times with this one; all
worked. A snapshot of 0.1 was not tried.
