# K72: three tests whose failures had been fixed, run again

Each had failed once for a fault of the product. A model ran them on three shared cores, beside builds and other tests. None failed, and
nothing was changed.

| Test | Fixed by | Runs |
|---|---|---|
| `TestClonesAnswerAsANormalServerDoes` | 66e35f17, 7444f028 | 2 |
| `TestChildDoesNotCountAsACopyOfItsParent` | 9bcdd3d4 | 20 |
| `TestEveryFetchEnds` | 2a153f5b | 4,373 random cases |

The last draws 100 new cases in each run, and so do eleven other tests. Any of them could fail CI on a rare case. Each of the eleven passed 10,000.
