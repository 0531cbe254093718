# The main job at full size, with weights and scarce rights

**The question.** At c03f4e22 a few starved machines cost the sale 0.62%, and a lost site cost 10.4%. Do nodes' weights, fewer hops and rights that outlive a site mend that on 800 nodes,
where the slow tail and the large site's planner are real? And does the shop fit 200 machines at all? Thirty-two machines have neither a site of 136 nor that tail.
