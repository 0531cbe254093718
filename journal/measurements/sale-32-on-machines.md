# The sale on eight machines, after the first speed work

**The question.** One machine cannot show whether several nodes on a machine, fencing and `time.md` work over real links, which a run at full size depends on. Nor can
it show what a request now costs a node there, beside the 230 µs of [c03f4e22](full-size-c03f4e22.md). Eight machines are the fewest that carry `full/sale-32`.
