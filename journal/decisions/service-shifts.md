# Following requests that suddenly take longer

**Problem.** A site is sized by the rate times the mean service time. That mean moved by 1/256 for each request that ended, and counted none as
over eight times itself. So it grew by under 3% a request, and slow requests end seldom. Before a sale, buyers reload a page that answers in a
millisecond; quick errors from a database that is down do the same. The sale's requests take 100 ms, which is too short to count as overdue.

Replicas that start in 2 s, with two lanes, on two nodes. 100 requests a second for 12 s of the quick page, and then for 20 s of the sale:

| | Lost of 2,000 | The last at | Instances that answered in each 2 s |
|---|---|---|---|
| c03f4e22, two runs | 681, 688 | 11 s | 1, 1, 1, 2, 4, 5, 6 |
| c03f4e22, with nobody before the sale | 216 | | 10 within 4 s |
| **The mean begins again,** two runs | 183, 173 | 3.6 s | 1, 9, 9, 10, 10, 10, 10 |

**Decision.** A node also takes the plain mean of each spell of at least 100 ms and three requests. After three in a row at over twice the long mean, that
begins again from the lowest of them. A spell's mean is what its instances got done, so it holds for any mix of quick and slow requests.

These were reasoned, and not run:

- **Several slow requests in a row.** One stall of the machine makes every open request slow, and a mix with the quick page has no such row.
- **Ageing the mean by time.** With a constant of 1 s, the hundred quick requests of each second outweigh the twenty slow ones for over 2 s.
- **The same rule for a fall.** If one request in ten is slow, three spells of three have none in two cases of five, and the mean would keep collapsing.
  A fall loses no request, and quick requests soon end in numbers.
