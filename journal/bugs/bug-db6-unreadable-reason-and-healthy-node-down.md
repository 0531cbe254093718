# DB6: a reason that could not be read, and a healthy node shown as down

**Found by** a model that used the dashboard in Chromium.

| Seen | Cause | Fix |
|---|---|---|
| A failed scale-out's reason was cut short, and could not be selected | It got the end of a row, and rows were rebuilt four times a second | It has lines of its own, and unchanged rows stay |
| Pausing a node marked its neighbour as down | The paused node was the site's relay, and used up the time for asking another | Another is asked after 250 ms, and the first answer counts |
| A dead node with no children left the tree | Only parents were remembered | Any node that is down is |
| A reload forgot the function | Nothing kept it | The address does |

**Cost.** While a member is frozen, its site's members may each be asked three times in a sweep, not once. A site that is wholly silent holds
a sweep up for 2 s, not 1.5.

**Tests.** `TestFrozenRelayDoesNotHideItsSite`, and three cases of `TestDashboardSaysOnlyWhatItWasTold`.
