# J271: a move of copies could set off a test's crash

**How it showed.** `TestCrashAtEveryStepOfPublishing` [failed once](bug-a8-copies-stay-in-one-site.md): a node that was set to crash at its next store died before the deploy began. Waiting for the last round's move left a race,
by reading: on a slow machine the restart itself lasts long enough for a copy to be moved away, and then back.

**Cause.** The crash was set on a step, and a repair passes the same steps as a deploy. The system was right to move the copy.

**Fix.** A node that is asked to store a snapshot which is published already passes one more step first, and the test has the victim stall there. Only the deploy's own copy can now reach the crash.
That is stricter than before, when a move could have died in the deploy's place. The steps, the waits and the assertions are as they were.

**Test.** The same one. It also passed with the wait for the last round's move taken out.

**Cost.** None outside the lab.

**Second reading.** The test is as strict as before, by reading. A node's own repair passes the steps of storing without the new one, but only if its copy is damaged or both listed nodes are lost, and this test causes neither.
