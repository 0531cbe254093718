# A slow node failed the deploy of a server that refuses the agent

**Seen.** `TestServersThatCannotReturnAnIDGetAConnectionForEachRequest/refusing_the_agent`, at a load average of 400 on 32 vCPUs:
"the server exited with status 1", after 8 s.

**Cause.** A trial replica that ends within 5 s is tried again without the agents. Those 5 s included making the cell and clearing it away.

**Fix.** They run from the server's start to its end.

**Test.** A further case of that test, whose node takes 6 s to log the server's last line.
