# Mismatches with the specifications of HTTP, PROXY and OCI

Found by reading the code beside each specification.

| Fault | Now |
|---|---|
| `GET http://a?next=/function/f/x` ran `f` | The authority ends at `/` or `?`. Another scheme, user information or no host is 400 |
| `Host: a b/c@d` was served | 400 |
| An overlong target got 431 | 414 |
| Fields that `Connection` names were passed on, and there was no `Via` | Dropped both ways, by one list in package `hop`. Requests get `Via` |
| A trusted proxy that sent no PROXY header was served | 400, but for the health checks |
| An unknown media type in an index failed the deploy | Passed over, in layouts and registries alike |
| A zstd layer that opened with a skippable frame was read as tar | The library's own header parser decides |

**PROXY.** A node cannot tell a balancer's header from one that a client sent through a balancer that adds none. The only defence is that such a balancer never seems to work.
Closing every connection without a header would also fail health checks that work today, and those reach no function and believe nobody, so they are still answered.
A proxy that should append to `X-Forwarded-For` and does not cannot be told from one that asks for itself, so that mode is unchanged.

**`Connection`.** The first guess was that the gateway alone had to change. But a server's answer loses its `Connection` before it gets there, and Go's `http.ReadResponse` deletes the whole field
if it has `close`. So the process runtime keeps the header's text, in the buffer that will hold the answer, and reads it again only if `Connection` says more than `close`.
Comparing each field with each option would be quadratic in a header of 32 KiB. The options go in a map, which an ordinary message never allocates.
`strings.SplitSeq` made the field's value escape, which cost one allocation a request until a test showed it.

**`Via`** is not added to responses, where RFC 9110 leaves it to a gateway's choice.

**Prometheus** advises leaving `site` and `node` to the scraper. They are documented names, so they stay. The harm is a clash with a scraper's own `node`, which `honor_labels: true` avoids.
