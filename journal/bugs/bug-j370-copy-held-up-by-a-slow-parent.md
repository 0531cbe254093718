# J370: a crawling peer, or one gap in a source's supply, held a copy up

Two of [J280](bug-j280-image-enters-a-starved-site-twice.md)'s waits grew without a bound. Both were found on modelled nodes, by playing the same faults on the code before and after it.

**How it showed.** Beside a peer that sent 2 MB/s, a copy took up to 5.9 s for 1.2, with its sources idle. And a source that had had nothing for 15 s would not take over
from one that offered everything and sent nothing: the fetch ended as lost, which kills its clones, though a holder had every chunk.

**Causes.** A thief's first turn had come to last as long as the others, which is twice the peers' mean latency, and a crawling peer's is seconds.
A source's patience had come to grow with the time that chunks asked for ahead had taken, and only more such chunks brought it down again.

**Fix.** A lagging peer's latency does not count towards a turn. No wait for a chunk that was asked for ahead counts as more than 600 ms.

**Tests.** `TestCrawlingPeerDoesNotKeepASourceIdle` and `TestSourceThatWasLongWithoutChunksTakesOverSoon` both fail without it. The script with a crawling peer is back at 2.7 s.

**Cost.** None was seen. Starved modelled sites take in 1.03 images on average and 1.11 at worst, as before (60 seeds). `TestImageEntersASiteOnce` gave 1.05 to 1.08 in four runs on five busy cores.

**Second reading.** The package's tests were run, and the change was otherwise only read. Both bounds only shorten waits, so at worst a chunk is fetched twice; no fault was found.
