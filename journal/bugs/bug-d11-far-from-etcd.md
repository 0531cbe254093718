# D11: rights never left a node that was far from etcd

**How it showed.** With 180 ms between sites and no fault, nodes kept the whole quota of a function that was deployed through them. `scale` and `delete` failed.

**Cause.** A gift was dropped unless a linearizable read returned within 500 ms. Through a follower that takes three round trips.

**Fix.** The session times such a read every two seconds anyway ([D12](bug-d12-hung-voter.md)). A gift waits twice that time on top of its 500 ms, and so does the ordering of a scale request on top of its second.

**Test.** `TestRightsLeaveANodeThatIsFarFromEtcd` fails with the fixed wait.

**Limit.** By reading, the other waits for etcd are two seconds or more, which allows some 600 ms between sites.

**Second reading.** Only read, beside a rerun of its test; nothing found.
