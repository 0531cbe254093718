# J941: a release that filled etcd failed, and was published

**How it showed.** As etcd's database filled, `snapshot` failed with "the catalog refused a request", yet buyers got the new revision. Found by a tester, twice in five rounds.

**Cause.** etcd applies the write that takes it over its quota, and then answers it as it answers those that it refuses. That answer was taken for a certain refusal.

**Fix.** A transaction that gets it is sent once more with its conditions and no writes, which a full etcd still answers. Each command's write makes its own conditions false, so this tells the two apart, as it does after a lost reply.

**Test.** `TestCommandThatFillsEtcdSaysWhetherItTookEffect`, which failed before. It imitates etcd's answer.

**Cost.** One more read for each write that a full etcd refuses.

**Second reading.** The tester's case held on two seeds, the first one's among them. The code before held on one too, since the bug shows by chance.
