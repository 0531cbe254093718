# The shop and a lost site on 32 machines

**The question.** Does `shop-32` hold with the default concurrency, one deadline for a chain and reused connections, and if not, where do its buyers and its cores go?
One machine cannot say, since `shop-16` already fills it. The same machines carry `full/site-lost-800` at 16%, the smallest size with its many small sites.
Eight machines first show that the scripts work.

**A second question,** for eight machines: why does a reprice take 10 s to publish there, when it takes 2 to 2.5 s on one machine?
