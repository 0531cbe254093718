# How many requests a server gets when its manifest does not say

**Problem.** With no `concurrency`, an instance took one request at a time. A NestJS shop lost 18% of a sale so, and none with 16, and `rehearse` told its owner to add machines.
One lane turns every wait into an instance, and many instances cost more CPU than a few busy ones.

## The options

Four servers, as clones with a quota of 16 and a deadline of 250 ms. `rehearse` raised the load twentyfold in 3 s and held it for 4 s. Two nodes, the host and the load shared three cores.
A handler waits 50 ms for a host, or waits 10 ms and one time in fifty 200 ms, or computes for about 5 ms. The sample does none of these. Per cent lost, with p99 in ms, from one run each unless more are listed:

| Server and handler | Peak a second | 1 | 8 | 32 | Found at the deploy |
|---|---|---|---|---|---|
| Node.js, waits | 1,000 | 71, 69 | 0 (124) | 0 (66) | 8: 0 (74) |
| Node.js, mixed | 1,000 | 28 | 0 | 0 | 8: 0 |
| Node.js, computes | 300 | 0 (31), 0 (17), 0 (19) | 1.6 (123) | 0 (131) | 8: 0 (63), 0 (97) |
| Java, waits | 1,000 | 73 | 4.9 | 0 (75) | 8: 0.5 |
| Java, mixed | 1,000 | 24 | 1.7 | 0 | 8: 0 |
| Java, computes | 300 | 0 (115) | 0 (39) | 0 (40) | not run |
| gunicorn's one worker, waits | 200 | 0 | 6.9 | 28 | 1: 0.2 |
| the same, mixed | 500 | 0.2 | 3.6, 3.0 | 14 | 1: 0.04 |
| the same, computes | 300 | 0 (21) | 0 (23) | 0 (137) | not run |
| `php -S`, waits | 200 | 0 | 3.2 | 57 | 1: 0 |
| the same, mixed | 500 | 0.04 | 3.0 | 8.9 | 1: 0 |
| the same, computes | 300 | 0 (24) | 1.4 (130) | 0 (53) | not run |

**A constant lost.** 657c6d69 gave every server 8, and 1f5b654d replaced that. A server with one worker then has its queue inside, where a request cannot go to an idle instance.
The planner does learn its pace, but only after requests have been late.

**Timing the sample lost.** A deploy already measures how many times more an instance gets done on all its lanes. With a sample that does nothing, that is noise.
Five deploys each, on three cores, and then beside six busy loops:

| | By timing | The same, busy | By unfinished requests, either way |
|---|---|---|---|
| Node.js | 2.2 to 5.7 | 1.7 to 8.0 | 8 each time |
| gunicorn, one worker | 1.4 to 3.6 | 1.3 to 2.9 | 1 each time |
| gunicorn, three workers | 1.9 to 4.4 | 1.5 to 5.7 | 3 each time |

Nor does a harmless sample wait for the payment provider, as a buyer's request does.

**Counting unfinished requests was chosen.** The deploy sends `ready` without the last line of its head, one connection after another, and asks `ready` in full each time.
A server has no worker left once it leaves that unanswered while none of its threads wants a core. So busy cores only delay the verdict. It takes 0.3 s for a server that stalls, and 5 s if that never rests.
The requests are then finished, so the server logs no error.

It sees what a server reads at once, which is not always what it runs at once. `php -S` reads any number, so its processes are counted. Puma, waitress and anything behind nginx get 8, whatever their workers.

## Why 8, and not 32

32 was better where Node.js and Java wait. But the servers that the count cannot see through would get it too, and a worker with 32 lanes lost up to 57%.
The usual pools of database connections hold 10. And 8 is the number that has been run at full size, where it lost nothing.
The price of 8 is a handler that only computes in Node.js: its p99 is three to six times that of one lane, since the second instance starts later.

## Go functions keep 1

An HTTP server is written for several requests at once. The SDK has promised one at a time, so a handler may have no locks, and would lose updates without a sign.
`deploy` and `rehearse` name the key instead.

## What is stored

The deploy publishes the number as if the manifest had it. So renewals, rotations and rollbacks keep it, and nodes of the last release obey it, with no new format.
A stored server with no number is from before, and keeps one lane. Its next deploy stops until the manifest says `auto` or a number.
Keeping 1 with a warning would stop no pipeline, but the same manifest would then give 8 on a rebuilt cluster, when nobody is looking.

**A side effect that was nearly missed.** With several lanes a deploy sends 40 samples or more, where it sent one. Their bytes from a host under TLS went into the start's record,
so a replica with a new secret seemed to have read less, and was refused. They are now left out.

## The advice of `rehearse`

It names the key if instances were short, or outnumbered full cores, and a request's time is at least twice what its instance's lanes compute.
With `concurrency: 1` the NestJS shop lost 47% on three cores, and was told to take 8. With no key it lost none.
