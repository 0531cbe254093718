# U5: a node that went back to 0.2 never returned its connection permits

**Found by** a model testing the operator's tools from outside.

**How it showed.** An upgraded node was killed while it held permits, and started again as 0.2. Every connection was refused for the limit.

**Cause.** 0.2 compares a permit's owner byte for byte, and 0.3 adds a checksum.

**Fix.** This version does not work beside 0.2. It refuses to start while such a node serves, and keeps out one that comes later. What 0.2 stored still opens.

**Test.** `TestNodeFromBeforeFormat3IsKeptOutAtEachStart`. `TestNodeRefusesToStartBesideNodesThatAreTooOldAndCanGoBack` has the refusal on real nodes.

**Cost and limits.** A rolling upgrade from 0.2 goes by way of 0.3.
