# Lazy or full

**Problem.** A lazy clone can answer before its image is whole, but slowly, and it takes a link slot. When is that worth it?

**A lazy fork is a full fork plus one link.** Both get the image by the same bulk streams. The link carries only page
faults, and only it takes a slot. So a refused slot costs nothing but laziness: the fetch goes on as a full one, and no
decision ever waits for a slot. That is the whole answer to slot exhaustion.

**Rule.** Lazy if a node of the same site has the whole image and both ends report a free slot. Otherwise full. Lazy
clones are started only for demand that whole holders cannot meet.

**Test bed:** the simulator, five seeds, lost checkouts, median (worst), commit 3c1a7ce.

| Scenario | the rule | `lazy-only` | `full-only` |
|---|---|---|---|
| `burst-16` | 1.9% (2.0) | 1.9% (2.0) | 2.7% (3.0) |
| `varied/slow-links-16` | 0.002% (0.03) | 0.002% (0.17) | 1.9% (2.3) |
| `varied/few-holders-20` | 0 | 0.07% (0.19) | 0 |
| `varied/many-sites-160` | 15.7% (16.9), cost 1.47 | 14.9% (15.9), cost 1.69 | 15.8% (17.2), cost 1.47 |
| `varied/steep-16`, `slots-24` | 0 | 0 | 0 |

Lazy wins inside a site, and most where the image takes seconds. Full wins between sites when the requests have
somewhere else to go: a far fault takes a round trip, so a lazy clone there makes buyers late. On an ordinary ramp with
fast links the mode does not matter, since the image is whole before it is needed.

**On real processes lazy has not been shown to save a checkout.** With shared cores, `full-only` did as well or better
(`onsale-16` at ee70142: 0.0006%, 0.32% and 1.0% against 0.81%, 0.89% and 5.8%; `burst-16` at 3b982a2: 11.0% against
11.1%), and on rented machines the noise was larger than the difference. What it does give is the first answer, three
times sooner.

## Wrong guesses

- **"Full when the image is moved ahead of need."** It seemed free, and cheaper in CPU (commit 952da8b). But need arrives
  while the image is still on its way: `slow-links-16` went from 0.15% lost to 2.3%. The link is now opened anyway.
- **"A lazy clone is worth a fifth of a whole one."** That was a constant. On sixteen real two-core machines, eight lazy
  clones together answered under 100 requests/s until 85% of the image was there, while their gateway queued and refused
  requests that other sites had room for. A node now measures what faults add to a request, scales that by the share
  still missing, and counts it as waiting. A lazy clone gets only what would wait longer elsewhere.
  `slow-links-16` went from 0.19% (0.78) to 0.002% (0.03).
