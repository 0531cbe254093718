# J1913: in a burst, ordinary HTTP/2 clients' connections are closed under their running requests

Found by a model testing the fixes from outside. It came with 7a55a408, the fix of K32.

**Steps.** Deploy a Node.js server that takes 2 s, with four instances and `concurrency: 1000`. From 60 addresses, send 130 requests
each at once, on one connection each, to a node with default flags. Over 20 connections are closed. About 2,800 of 7,800 requests get
no answer, and 109 and 319 of those ran in two runs. At 191e63c5, 7 and 438 got none, of which at most one ran. The same load from one
address, or spread over a second, loses none that ran.

**Promise.** Every accepted request gets one response or an explicit error. Overload is refused, never silently dropped.

**Cause.** `h2Conn.serve` closes a hog's whole connection when the budget is strained. That took an eighth of the memory. With
`hogsFrom`, equal clients of over 512 KiB are all hogs once half of the memory is used, since each then has more than its part of that half.

**Fix.** The smaller share only refuses what is new. To have a connection closed, a request shed first or an answer dropped, a client
must again hold an eighth.

**Test.** `TestOneOfManyHeavyClientsIsRefusedAndKeepsItsConnection`.
