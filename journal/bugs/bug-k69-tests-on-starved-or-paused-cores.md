# K69: four tests that failed on starved or paused cores

A model ran each on three shared cores, beside builds and other tests. None of the tests was changed.

| Test | Runs | Result |
|---|---|---|
| `TestFunctionThatNeverRestsIsRefused` | Stopped for 3 s in every 4.5: 3 of 3 failed before, and 0 of 5 after | A fault of the product: [J1200](bug-j1200-timers-late-after-a-pause.md) |
| `TestSlowFaultsStartACloneOnlyIfAskedTo` | 0 of 100 failed. Stopped for 2.3 s in every 2.6, the first run failed | A fault in patient fetches: [J1201](bug-j1201-patient-fetch-lost-after-a-hang-up.md) |
| `TestThreeTimesTheLoadThatTheQuotaCanServe` | 0 of 3 failed, at 98.8% of capacity or more | Not reproduced. It has been replaced since [it failed](../measurements/two-cores.md) |
| `TestImageEntersASiteOnce` | 0 of 8 failed | Not reproduced. [J280](bug-j280-image-enters-a-starved-site-twice.md) fixed the known causes |
