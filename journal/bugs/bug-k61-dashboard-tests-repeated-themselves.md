# K61: the dashboard's tests repeated a click and a refused request

**Found by** a model that read the tests which had been eased after failures.

**The request.** c955ea6f counted a 429 among the expected losses. But these are single requests with a `deadline` of 10 s, so
none should be refused. That commit is undone, and a 429 fails the exact comparison again.
`TestDashboardShowsWhatHappenedBeforeItWasOpened` passed six times of six, on four cores that fault tests shared.

**The click.** 4f57794a stays, and is as strict. The first test measured a node's place and clicked there later, though news may move
the tree at any time. It aims again only if the node has moved. A click on its true place that chooses nothing still fails.
