# Kubernetes: a chart, and nodes that come and go

**Problem.** A trial with hand-written pods at c03f4e22 found four things. Pods that stopped in good order stayed members: with seven
gone, `status` and `token revoke` failed. Under a limit of 1.5 GB a node saw 94 GB, and twenty instances died with only "its process
died". Both stored copies of a snapshot went to pods that were about to go. And only privileged pods could clone servers.

## Who leaves

| Option | Outcome |
|---|---|
| Every node that stops in good order leaves | Not built. The documented "drain, stop, remove" would fail at its last step, and each restart would move the stored copies' list. |
| A pod's `preStop` hook calls `node remove` | Not built. That refuses a node which still runs, and the pod would need an admin's token. |
| **`--temporary`: the node removes itself, last of all** | Chosen. |

The removal is the transaction of `node remove`, sent after the runtime has reaped every instance. It hands the rights that the drain
could not move to a node that answers, or else to one that is not temporary. So a whole DaemonSet may stop at once.

The flag defaults to true when the data folder is an `emptyDir`, which `/proc/self/mountinfo` shows. We avoid detection elsewhere. Here the
other default loses data: two confirmed copies can lie in volumes that one `kubectl scale` deletes.

Draining nodes take a copy for want of others, and temporary ones never do. So a deploy needs two lasting nodes, and the chart keeps its
three voters as holders beside an external etcd. Each name that has ever joined leaves a key of about 100 bytes in etcd, which guards against a late
registration. The chart names nodes after machines, which also gives a crashed pod's successor its rights.

## Memory

A node takes three quarters of its cgroup's limit as `--memory-limit-mb`. The quarter is a guess at its clients, its voter and a deploy,
and was not measured. Cached files count as free, active ones too, or a node would refuse standby images after every large read.
The kernel counts its kills for each cgroup and names no victim, so a child that dies of an unasked SIGKILL claims one from the count.
The planners already heeded a CPU quota; only `doctor` did not.

## Privileges

With all capabilities a pod still failed, on its read-only `/proc/sys`. One write went by that path, and now goes by the jail's own `/proc`.
Dropping each capability in turn, `doctor`'s trial clone failed without ten of the fourteen. `FOWNER` looked needless there, but real servers'
clones then failed to unpack `/tmp`. The code shows the need for `KILL`, `NET_BIND_SERVICE` and `NET_RAW`. The first guess lacked `SYS_TIME`,
with which CRIU sets a time namespace's offsets. With the final list, 23 of the process runtime's tests of files, sockets, locks and secrets pass.

## The image

It is made from the build machine's installed packages, by the code that makes the tests' images, in 6 s. `mmdebstrap` would give a Debian with
`apt`, but needs a mirror at each build and in each test; it was not tried. CRIU's shim is compiled ahead, so that the image needs no compiler.

## Fencing

The scripts are 40 lines of shell on curl and jq, in place of a client library. What each sign proves:

| Sign | Is the machine off? |
|---|---|
| `Ready` is `Unknown`, or the taint `unreachable` | Unknown. |
| The pod is gone | Unknown: it may have been deleted by force. |
| The Node is gone | Yes if a cloud's controller deleted it, but people delete unreachable ones too. Hence `trustDeletion`, which is off. |
| The taint `out-of-service` or `shutdown`, and a silent kubelet | Yes, on the word of an operator or the cloud. |

A name that the release did not make from a machine's is refused, or a voter or a node from elsewhere would look like a deleted Node.
In the test, the rights came back 1 s after the taint.

## The test bed

Three kubelets, each with a containerd and its own `/run`, share one bridge in one network namespace, with a real kube-proxy. Apart
from that network's settings, `/proc/sys` is read-only there, since the kubelet and kube-proxy would change the whole kernel's.

A rolling upgrade and a scale-in lost none of 9,137 orders on two cores, and 24 waited over 250 ms. With a second cluster and builds on the same two
cores, none of 10,174 was lost, but 1,627 waited that long, up to 15 s. The tests' server has a `deadline` of a minute, and they count only
answers. With three clusters and a build on two crowded cores, one run failed because `forktree scale` gave up on a node after 4 s. The tests repeat the command after that error
alone, and any other fails them. A later run of all three on two cores met none.

Crowded cores also showed a bug. A growing server first asks to be replaced, and kept that reason in its event when the node then killed it. Memory now outweighs any earlier reason.
