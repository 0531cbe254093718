# J5: a soak that hardly recovered exited with 0

**How it showed.** A soak in which 1 of 10 rounds ended with 99% good answers passed.

**Cause.** The count was printed, and never judged.

**Fix.** A soak of six rounds or more fails if under a third of its rounds recover. A round is judged by one second and a deadline of 250 ms, so a higher bar would fail sound fleets on busy machines.

**Test.** `TestSoakThatHardlyRecoversFails`.

**Cost and limits.** A soak on a starved machine can now fail for slowness alone. One run of three rounds, at a load average of 65 on 32 cores, recovered in all three. On a busy machine [8 rounds of 12](../measurements/promise-checks.md) recovered, at which rate three in a row would fail by chance once in 27 runs. So a shorter soak, like those among the tests, is judged as before.

**Second reading.** Only read, beside a rerun of its test. The third is rounded down, so 3 of 10 passes.
