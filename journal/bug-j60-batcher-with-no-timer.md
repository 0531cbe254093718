# J60: a batcher with no timer lost its rest unseen (open in part)

**How it showed.** A goroutine sent orders in pairs. The third of three was lost as the life ended, and nothing was counted.

**Cause.** Parked on its channel, it looked like an idle worker.

**Fix.** Nothing can make it send, and a server loses the same on SIGTERM, so the loss is now counted and logged. The build edits Go's runtime to follow what a request sends on a
channel. The goroutine that receives it holds it until it does something by which it could leave: a call, a send, an unlock, a print, or starting or waking a goroutine. At a life's end
each holder is named, and so is what lies in a channel that requests send on, but neither made nor receive from.

**Tests.** `TestBatcherWithNoTimerIsEmptiedOrCounted`, `TestWhatARequestSentAndNoRoundGetsOutIsNamed`, and for harmless programs `TestChannelsAndLocksThatHoldNoWorkAreNotCounted`.

**Cost.** A function call in each channel operation and unlock. An empty request took the worker 70 to 83 µs, and 73 to 76 before (three runs each, on a busy machine).
A goroutine that only adds to a total of its own, or drops a value, [may be counted too](bug-j320-harmless-goroutines-counted.md); its instance is then replaced and not reborn, with no wait.

**What is left.** A buffer under a lock (`TestBufferUnderALockWithNoTimerIsEmptiedOrCounted`, an expected failure). Until its 500th entry, a program that sends each 500 does exactly what one
does that keeps the last 500 for a page of recent sales. Counting both would count every program with a cache. By reading, a value is not followed either if a `time.AfterFunc` sends it, and
what lies in a channel is not counted if requests also receive from it.

**Collecting garbage in place of a rebirth** would make this loss rarer, and was measured: the checkout example, one worker on a busy machine, six collections each, a life's worth of requests apart.

| Heap | A life's requests | Rebirth | Collection, processor time | Private memory, reborn | Collected |
|---|---|---|---|---|---|
| 20 MB | about 15,000 | 1 to 11 ms | 10 to 14 ms | 45 MB at most | 45 MB |
| 600 MB | about 6,000 | 1 to 2 ms | 236 ms, then 158 to 174 | 41 MB at most | 64 MB |

It was not built. It is cheap on the small heap. On the large one it takes most of the example's 250 ms deadline, and by reading it needs the whole image on the node. Every scale-in and release
would still lose the rest. It is worth trying for small heaps.

**Second reading.** Ran some 35 checkouts before and after: nothing that was stored is now lost, and a stress of channels, selects, timers, `sync`, labels and collections found no fault in the edited runtime, but totals and the like
counted as cut off ([J320](bug-j320-harmless-goroutines-counted.md)). An edit that found nothing in another Go's source was skipped silently, and now fails the build (`TestBuildFailsOnAGoWhoseSourceTheEditsDoNotFit`).
Sending a trial clone the sample until a batch is full was weighed and not built: a sample's calls are real, a good sample buffers nothing, and no number of samples is enough.

**Third reading.** Ran a first stage that never had a full batch, which [J320](bug-j320-harmless-goroutines-counted.md)'s fix no longer counts. It has an expected failure now, `TestFirstStageThatWasNeverFullIsEmptiedOrCounted`.
