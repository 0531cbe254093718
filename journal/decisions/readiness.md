# Readiness: how many instances in how many seconds

With standby, a fleet that is ready for a sale and one that is not both show no instances. The operator needs the difference.

## The estimate

Each node publishes a few figures with every report to its planner: the instances that it could run, its share of the
image, and what a local fork and a copy last took. One pure function makes the answer from those, for `status` and the
dashboard alike. A scrape reads the node's own figures, and the alerts sum them.

A copy's time counts only if nothing held it back. Standby copies are paced to 100 MB/s, a release's are throttled
beside running instances, and a patch moves little. So a fleet that standby has always served has no measurement, and says so.

## Against what then happened

The checkout example (614 MB, quota 96) on one busy machine of 32 cores, so all figures are rough. Each of three rounds
deployed, read `status --json`, and ran `forktree scale checkout 96`. The first round has no measurement to go by.
Without standby means `--reserve-mb`. Every run reached 96, as estimated. Seconds are estimated / taken.

| Sites × nodes | Model of copies | Guessed | Measured | |
|---|---|---|---|---|
| 2 × 4, standby | none needed | 0.10 / 0.25 | 0.10 / 0.21 | 0.11 / 0.25 |
| 2 × 4 | whole waves | 2.7 / 1.1 | 1.4 / 1.0 | 1.4 / 1.1 |
| 1 × 8, 2 Gbit/s | whole waves | 2.7 / 3.2 | 5.7 / 3.0 | 5.8 / 3.0 |
| 2 × 4 | no waves | 1.4 / 1.0 | 0.8 / 1.1 | 0.8 / 1.0 |
| 3 × 4 | no waves | 1.4 / 2.5 | 0.7 / 2.6 | 0.8 / 2.3 |
| 2 × 6 | **waves of a second at most** | 3.4 / 1.5 | 1.8 / 1.4 | 1.8 / 1.3 |
| 3 × 4 | **waves of a second at most** | 4.4 / 2.8 | 1.9 / 1.4 | 2.3 / 2.2 |

Nodes that share a machine copy in [waves](waves.md). Charging a whole copy for each wave doubled the estimate on slow
links. From that I guessed that waves hardly matter, and took them out; the next shape took nearly four times its estimate.
What was missing is that the planner lets a wave hold the next for one second only.

What is left errs on the slow side, by 5 to 37% once measured, probably since lazy clones start before their image is
whole. With standby it is 0.11 to 0.15 s short, though `scale` also waits for the reports that confirm its instances.
The 50 ms for an order and the 100 ms for a move of rights are allowances, not measurements.

Not checked: separate machines, where every copy is taken to run at once; cloned servers; and a fleet under load.
