# What `concurrency` means for streams

**Problem.** A stream may last for hours. Counted as service time, a few would make a function look thousands of times slower. And a lane means two things:
in Node.js an open stream costs a socket, while in a server with one thread it is the whole instance.

| Option | |
|---|---|
| Every stream keeps its lane | always safe, but at the default `concurrency: 1` a waiting room needs an instance for each buyer |
| No stream keeps its lane | requests wait behind a stream in a server with no free worker, until their timeout replaces it |
| The manifest says | kept as `streams`, but the default must be right too |
| The instance shows it | chosen, and the only one that was built |

## The rule

`pool.Streams` has it. When a stream opens, the node asks `ready`. An answer shows one free worker, which frees the last lane. It may be owed to a stream that had just ended,
so it counts only until the next one closes. An answer with eight more streams than threads shows that streams need no worker, and all of them then leave their lanes.
Node.js is taken at its first answer: with `concurrency: 8` its streams would be spread over the whole quota before any instance had nineteen.
A Go function's streams keep their lanes, since with one lane its handlers need no locks.

An instance has 3,000 places, because a server may open 4,096 files. The planner hears of them as instances claimed, as of slow requests, so reports have no new field.

## Wrong guesses

- **That `concurrency` is never above the workers.** A Python server with one thread and `concurrency: 4` was given requests behind its stream, and answered 504 after a minute.
  Now an instance with no more threads than streams gets nothing until the probe is answered, and nor does any that stays silent for 100 ms.
- **That a node with free lanes is a good place.** Of 10,000 streams, 8,048 stayed on their entry node and took all its lanes, while another node's instance had 1,952. A request then took 3.8 s.
  A node without places now quotes a wait of up to 200 ms. The streams then spread as 3,161, 3,472 and 3,367, and requests took 2 to 7 ms. (One run each, on 20 shared cores: the first with two nodes
  at a load of 140, the second with three at 60. So only the spread can be compared.)

## Ending

A retired instance keeps its right while its streams have their `stream_grace`. At a full quota that would be 30 s with no instance. So a release waits out the grace first, with the old instance
still serving, and streams are cut at once for a successor that has no other place, or for a higher priority. A scale-in takes instances and nodes without streams first, and is undone if demand returns.

Fair admission only refuses a client's next request, which is enough for requests, since they end. A client whose streams keep most lanes loses one when another has no other way in.

**Left open.** The simulator has no streams. A gRPC server whose transport answers for a missing health service, while a small pool of threads runs its streams, passes the probe wrongly; `streams` corrects that.
