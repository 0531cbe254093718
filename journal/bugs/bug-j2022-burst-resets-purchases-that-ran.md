# J2022: in a burst, HTTP/2 purchases that have run are reset, though their clients read at once

Found by a model testing clients and connectors from outside.

**Steps.** Deploy a Node.js server that answers `ok` after 2 s, with four instances and `concurrency: 1000`. From 300 addresses, post 30 requests
each at once, on one connection each, to a node with default flags on three cores. Of the 9,000, 1, 66 and 83 ran and were then reset with
INTERNAL_ERROR, in three runs. Another 89 to 259 got that reset in place of their 429, so a client cannot tell which ran. The connections stayed
open. With `--client-memory-mb 1024`, every request gets 200 or 429.

**Promise.** Overload is refused with 429. A node that is short of memory drops stalled clients (docs/promises.md), and these are not: all
answers on a connection fit in its socket and its window.

**Cause.** By reading, a stream's write waits for net/http's goroutines, and on a busy node for over `stallTime`, 20 ms. That counts as the
client's stall, and a `desperate` budget sheds every such request. In HTTP/1, `shedIfStalled` asks the kernel whether it is the node that is
late. `h2Conn.mayBeReady` always says no for a write. The deadline then resets the stream, even if `account.end` takes the shedding back.

**Fix.** The gateway follows the client's windows. A write is excused if they allow it and the socket has room. Six such bursts then had no reset.
An answer that is larger than a stream's first window is judged as before.

**Test.** `TestAnswerInHTTP2CountsAsStalledOnlyIfItsClientHoldsItUp`.
