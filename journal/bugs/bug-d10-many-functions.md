# D10: a node with rights of over 510 functions could be neither removed nor fenced

**How it showed.** `node remove` and fencing failed with "too many operations in txn request", and the rights stayed stranded.

**Cause.** `takeRights` wrote two operations for each function in one transaction, and etcd allows 1,024.

**Fix.** Two ranges delete the old parcels, and the new ones are written in nested transactions of 100, since the limit holds for each level. It is still one atomic write, so the ledger's model is unchanged;
batches would have needed somebody to finish them after a crash.

**Test.** `TestRightsOfOverAThousandFunctionsCanBeTaken` fails with the old transaction.

**Limit.** etcd takes 1.5 MB in one request. By arithmetic that is some 8,000 functions with the longest names.

**Second reading.** Read, and its test run several times; nothing found. The two ranges also cover a function that is named `holder`.
