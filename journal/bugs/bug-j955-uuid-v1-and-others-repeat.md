# J955: clones repeated the ids of uuid's `v1`, hyperid, uid and hexoid

**Showed.** Of a tester's 1,500 ids, 843 differed with `v1`, and 444 with hyperid. The deploy said nothing.

**Cause.** Each draws a node's number, a prefix or a stock once, and keeps it in a form that the agent did not renew.

**Fix.** The agent changes their CommonJS files as they load, so that each draws again in a clone. From version 11 on, uuid gets a stand-in for the six bytes that it keeps, also in a bundle.
uuidv7's eight words are renewed too. uid, hexoid and @lukeed/uuid as ES modules are refused if the parent drew from them, since only hooks on a thread of their own could change those in Node.js 20.
uuid 3, 9, 11 and 14, bson 7, ulid 3 and cuid2 3 were run; the last three needed nothing.

**Test.** `TestStateThatALibraryMadeOfRandomBytesIsRenewed`. `TestIDsOfLibrariesDiffer` now wants the node's number to differ, where it wanted a warning.

**Cost.** A stack trace for every fourth of the parent's first 20,000 calls of `Math.random`.

**Attacked.** For a tester, uuid 3.4 to 9, uuid 11 and hyperid from 2.3.1 on were right, and modules loaded as before with ES modules, loaders, pirates and core-js. Older versions threw, uuid 10 still repeated, and uid 1 and NestJS 12 were refused ([J936](bug-j936-edits-broke-old-libraries.md)).
