# J1042: after a deploy is repeated as its error advises, `rollback` succeeds and leaves the new code serving

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** On three nodes, deploy a server that answers `stable`. Deploy one that answers `new` through a TCP proxy to one
node's control port, with no other address in `FORKTREE_API`. The proxy delays answers by 0.4 s, and closes as soon as `forktree
revisions` on another node shows the change, as when an operator's VPN drops. The error says that "the new snapshot may or may not
have been published, and deploying again is safe". Deploy again. That prints "Revision 3 gets 100% of the traffic; `forktree
rollback shop` takes it back". The rollback exits with 0, and 100 of 100 buyers still get `new`, from revision 2. 2 runs of 2. If
the link stays up, all get `stable`.

With `--traffic 60` on both deploys, the second splits the traffic between revisions 3 and 2. The stable revision then has none,
and all buyers get the canary's code. 1 run of 1.

**Promise.** The error says that deploying again is safe. `rollback` returns to the code that had the traffic before, and a canary
gets only its share.

**Cause.** `publish` in `internal/control/api/client/client.go` gives that advice. But every snapshot has a new id, so
`PublishSince` in `internal/control/catalog/function.go` never recognises the same files, and gives them a new `Code`. `promote`
then makes the first copy `Former`. By reading, `snapshot --input` gets the same advice, and a second run applies its input twice.

**Fix.** The error says to repeat the command only if `forktree revisions` does not list the snapshot. A second deploy of the same
files is still a further release: operators use one to load new data, and expect `rollback` to undo it.

**Test.** `TestLostAnswerAdvisesARepeatOnlyWhereThatIsSafe`.
