# J5: a soak that hardly recovered exited with 0

**How it showed.** A soak in which 1 of 10 rounds ended with 99% good answers passed.

**Cause.** The count was printed, and never judged.

**Fix.** A soak fails if under a third of its rounds recover. A round is judged by one second and a deadline of 250 ms, so a higher bar would fail sound fleets on busy machines.

**Test.** `TestSoakThatHardlyRecoversFails`.

**Cost and limits.** A soak on a starved machine can now fail for slowness alone. One run of three rounds, at a load average of 65 on 32 cores, recovered in all three.

**Second reading.** Only read, beside a rerun of its test. The third is rounded down, so 3 of 10 passes, and a soak of under three rounds is not judged by it.
