# The burst on 32 machines, with cheaper copies

**The question.** Larger records, more connections and earlier lazy clones were all chosen on one machine, over modelled links.
Do they bring `burst-32` within 1.5 times the floor where each node has its own cores and real TCP, or do they undo what pulling gained there?
One machine cannot say, since its nodes share cores and so copy in waves. The target is stated for 32 machines of four cores.
