# A deploy in seconds: hurrying the compiler

**Problem.** The Java checkout's deploy took up to two minutes at a concurrency of 1, and that of Next.js 108 s. A [warm-up](keeping-compiled-code.md) lasts until the compiler is done,
and compilers count calls: HotSpot's last one starts on a method after 5,000. So the time was 20,000 requests of 3 ms, one after another, on idle cores.

Seconds, for the Java checkout at a concurrency of 1, with two nodes on three cores of a shared Xeon. One run each:

| | Build, start | Warm-up | Checkpoint | Trial clones | Storing, publishing | All |
|---|---|---|---|---|---|---|
| c03f4e22 | 4.1 | 75.2 | 4.6 | 2.9 | 3.9 | 90.7 |
| With HotSpot hurried | 3.6 | 14.4 | 4.8 | 3.0 | 4.2 | 30.0 |
| The least, by a profile of that | 3.6 | 8 | 1.4 | 0.7 | 4.2 | 18 |

The least warm-up is the CPU time of HotSpot's C2, which has one busy thread here.

## The options

| Option | |
|---|---|
| More lanes than `concurrency` | Not built. A program that asks for one may not survive two. |
| Stopping sooner | Next.js with 4,000 requests deployed in 30 s. Its clone then took 7.0, 6.9 and 4.3 ms a request in its first 1, 3 and 6 s, against 6.2, 5.2 and 4.3. |
| Lower thresholds on the command line | Next.js with `--interrupt-budget` at a quarter and 1,000 requests: 12 s, and as good a clone. But start-up and every clone would keep them, and compile rare paths sooner, in the sale. |
| An agent that sets and resets them | Not built. Java has no call for it. V8 has one, but none that returns the program's own values. |
| **Setting them in the parent's memory, from `ready` to the checkpoint** | Chosen |

The node divides the thresholds by eight, and the warm-up's rounds with them. HotSpot's flags are found by the tables that it exports for debuggers, and V8's by their entries' names.
That was tried with JDK 17 and 25, and Node.js 20, 22 and 24. Any other compiler keeps its pace, and its long rounds.
A factor above eight was not tried. It could save at most 6 s, and HotSpot inlines by counts of calls that would then be too low.

A search of the snapshot for known libraries took 2.8 s of the checkpoint, on one core. It now makes fewer passes, on up to four.

## Results

A deploy's seconds, old and new in turn. Every run is listed, but for the two above.

| | c03f4e22 | Now |
|---|---|---|
| The Java checkout, concurrency 1 | 69.5, 67.7 | 27.7, 27.4; 37.1 before the quicker search |
| The same, 8 | 26.2 | 18.6, 20.5 |
| The Node.js checkout, 1, of which 9 to 11 are its build and start | 56.1, 50.5 | 24.2, 23.9 |
| Next.js 16, rendering on the server | 97.0 | 17.5, 19.0 |
| Tomcat 10, a JSP | 19.3 | 13.9 |
| Django under gunicorn | 3.5 | 3.6 |
| Rails 6 under puma | 4.2 | 4.8 |

The last two have no compiler, and now spend some tenths of a second on finding their [concurrency](default-concurrency.md). **The aim of a fifth was missed** for the checkout, which takes two fifths.

What a clone is left with, in its first second and then in the next three and six. Both columns are the same build, so that only the hurry differs.
The Java checkout has no wait here, and eight connections keep it full, which makes over 100,000 requests:

| | Not hurried | Hurried |
|---|---|---|
| Java: the compilers' ms | 15, 53, 32; 37, 42, 188; 55, 3, 36 | 10, 154, 61; 7, 165, 136; 7, 185, 141 |
| Java: µs a request | 152, 126, 98; 162, 117, 99; 136, 111, 85 | 111, 91, 82; 118, 110, 92; 125, 124, 102 |
| NestJS: µs a request | 457, 426, 357; 505, 360, 360 | 711, 436, 408; 452, 353, 271 |

So a Java clone compiles less in its first second, and about 130 ms more over ten, with no cost that shows in a request. Its log has some fifteen methods, nearly all of the thread pool.
At the checkout's own pace, of 270 requests a second, it compiled for at most 11 ms in ten seconds before, and 3 ms now.

## A server that never becomes ready

Redmine answered 500 at `ready` for two minutes, and the error did not name the status, since the cause of its dismissal replaced it. A deploy now says after 2 s what it gets.
It stops after 10 s of a fault, if the server does nothing else meanwhile. 503 and its kind have all of `warmup_timeout`, and so has any start that nobody watches: a stored revision must start as it did.
