# One value in two forms

**Problem.** Clients that openapi-generator makes send `"exclude_text":[]` beside `exclude`. The text won, so the rider's own car came first. The same held wherever a request could say one thing twice:
zeros for `edge` and `offset_m` beside true coordinates, a repeated parameter, a `heading` that nothing read, a `timestamp` half a minute before its batch's tick.

**Rule.** An empty form is absent. Forms that disagree are refused. What "agree" means was the work:

| Value | Agree if | Why not stricter |
| --- | --- | --- |
| An id and its `_text` | The number is the id, or its double written in full, at its shortest or to 17 digits | JavaScript and jq round. Any number with the same double would let an edited id pass. |
| Edge and coordinates | Within 50 m, plus the most that a road of that length can bend away there | Map matchers send their result beside the raw fix. Coordinates of 0 and 0 are absent. |
| Bearings | Within 30°. At rest, two that differ are none. | A compass is not a course. |
| Own time and tick | Within a second of the tick, in any unit that makes it a date | A forwarder batches a fix a moment after it was made, and would lose a third of them. |

A recording's other time columns stay ignored: each row has its own tick, and users shift and scale those on purpose. `Last-Event-ID` still wins over the address, since browsers update only the header.

**A stream's opening id.** A stream that names no tick opens with the id before its first. Plain, that was wrong for a reused query id: the tick before a ride's first can be the last of the ride before, whose
subscribers must get 204. An id like `1004@9120` would break programs that parse ids as numbers, so a leading zero marks it. Streams that name a tick get no such block, because fetch-event-source delivers an empty message
for each blank line. For the same reason a keep-alive has none. That silenced keep-alives for the released Java client in JSON mode, which a review caught, so that client still gets one.

**Generated clients.** Version 7.29 was run against a real server: Java with Gson and with Jackson, and TypeScript with fetch and with axios. Gson's throws at an undeclared field, so the status allows further ones.
Jackson's reads a number as a string too, and so failed on `oneOf` for an id; it is `anyOf`.
