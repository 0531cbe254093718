# K8: clones give out the same codes from random bytes that start-up drew ahead

**Found by** a model reproducing what the project already admitted.

**How it shows.** A server draws 4 KiB at start-up, and its sample makes no code. Two clones gave 40 tickets 20 codes.

**What is fixed.** Under `ruby --disable=rubyopt` no agent was loaded, and nothing said so. The preloaded library now adds the agent to such a
Ruby's arguments (`agents/rubyopt.c`), if Ruby is a shared library. `TestEveryWayToDrawDiffersInEachClone` shows it.

Open for bytes that a program holds. The node could find in a snapshot what start-up got from the kernel. But take two programs that each draw
32 bytes. One cuts codes from them, and the other has sealed its data with them as a key. Their memory and calls are alike until a request
that the deploy never sends. New bytes would destroy the second one's data, and a refusal would stop every runtime, since each seeds its hash
tables so. Only the author can tell, by drawing in the hook.

**Test.** `TestWhatStartUpMadeDiffersInEachClone` is the expected failure.
