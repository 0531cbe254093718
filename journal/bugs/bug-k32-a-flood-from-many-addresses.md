# K32: a flood costs buyers some of their requests

**Found.** By a model attacking [fair admission](../decisions/fair-admission.md): buyers lost up to 12%.

**Cause.** A client went first only if it held over an eighth of the memory for clients, or of that for streams. More than eight
addresses could share a flood.

**Fix.** The share falls with the number of heavy clients, so that together they leave half to the others. Heavy is over 512 KiB, or
in streams over 8 MiB or 64 descriptors. With the default sizes that reaches to about 190 addresses, and to about 100 in streams.

**Tests.** `TestBuyerIsServedBesideAFloodFromManyAddresses`, with real connections from 24 addresses, and
`TestStreamsFromManyAddressesLeaveABuyerRoom`.

**Cost.** Where more than four addresses each stand for many buyers, they are refused sooner once memory is short.

Open for more addresses than that, and for a node that is short of processor time, which is where the 12% came from. No fix is possible
there. With an address for each request, a flood's requests are the same as buyers' in all that the gateway sees, and the node pays
for reading one before it knows whose it is. `TestBuyerIsServedBesideAFloodWithAnAddressForEachRequest` is an expected failure.
