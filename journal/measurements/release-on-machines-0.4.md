# The release on machines

**The questions.** The lost site lost more at 894d5239 than at 37967446, [on other hosts](full-size-copies-0.4.md). Which of the two is better on the same machines? Do requests still end in silence
once a generator's connections are bounded? What does a reprice cost now, beside 7b34c59b? What does the sale lose with the build that is released?

**The size.** The budget for rented machines had 161 core-hours left. Starting 200 machines of eight cores and running one sale has taken 150, without a rehearsal or the collecting of results, and one run cannot compare two builds.
So these runs have 292 nodes on 73 machines, with the full size's 40 sites, its load for each node, and its quota for each request.
