# J1041: a rollback whose answer is lost says to run it again, and that gives all buyers still older code

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** On three nodes, deploy a server that answers `withdrawn`, then one that answers `stable`, and then a third with
`--traffic 10`. Run `forktree rollback shop` through a TCP proxy to one node's control port, with no other address in
`FORKTREE_API`. The proxy delays answers by 0.4 s, and closes as soon as `forktree revisions` on another node shows the change, as
when an operator's VPN drops. The error says "the change may or may not have been made, so run the command again". Do so. It exits
with 0, revision 1 has all the traffic, and 100 of 100 buyers get `withdrawn`. 2 runs of 2. If the link stays up, all get
`stable`.

**Promise.** A command takes effect at most once. The operator asked for one rollback, and followed the error's advice.

**Cause.** `change` in `internal/control/api/client/command.go` adds `ErrUncertain` to every command, though not all are safe to
repeat. A second run has a new id, and `RollbackTo` in `internal/control/catalog/revision.go` is relative: with the split gone, it
names `Former`. The node's own error for a slow etcd, in `internal/control/api/command.go`, also says to try again. By reading,
`schedule add` with no `--id` has the same fault: it makes a second window, and the two add up.

**Fix.** Only commands that are safe to give twice say to run them again. A rollback's error says to name the revision, and that of
`schedule add` gives the window's id. The node's error for a slow etcd says to look first. A bare `rollback` is still relative.

**Test.** `TestLostAnswerAdvisesARepeatOnlyWhereThatIsSafe`.
