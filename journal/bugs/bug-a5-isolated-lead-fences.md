# A5: an isolated node powered off its healthy neighbours

**How it showed.** With an external etcd, one node that was cut from the others, but not from etcd, made itself lead. Four seconds later it had powered off the selling nodes of its site.

**Cause.** The lead counted itself as its site's witness, and nothing asked whether the lead was the one that was cut off. Embedded etcd hid this, because a cut node loses it too.

**Fix.** `fencing.Fencer` powers off only while more than half of the members that are not yet fenced report to the lead, which at most one side of a cut can say. The count is that of the sites' reports, so it costs no message. Leaving the lead out as a witness was not enough: two isolated neighbours would vouch for each other.

**Test.** `TestLeadThatReachesFewMembersPowersNothingOff` on real nodes, and `plan/fencing/testdata/proof.txt`.

**Cost and limits.** Availability: if half of the fleet or more dies at once, nothing is powered off and an event says why. `--fence-confirm-command`, which stops nothing, still runs then. Members that were stopped and never removed count against the lead.

**Second reading.** Read, and its test rerun; nothing found. A site's report expires at the lead within a few periods, so a lead that has just been cut off does not go on counting the others.
