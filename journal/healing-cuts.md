# When may a gateway say that a result does not exist?

A subscriber resumed on a server that was cut off for half a second, and got `incomplete` for results that others had delivered. The collector's patience ran from its start.
So it had run out when the links came back, which they do one by one, and the first majority of replies ended the wait. Both copies can be in the minority.

The same mistake had two more forms, found by reading:

- A server trusted its own verdict that the rest were lost. Just after a cut, or with a whole zone last to return, that verdict is about its own links.
- A resume within the tick's deadline was treated as a live event, which must leave at its cutoff.

| Option | Verdict |
| --- | --- |
| A longer patience | Any cut that is longer still brings the fault back. |
| Wait for every server that is not lost | One hung server would stop all streams. |
| Distrust verdicts for a while after a majority is regained | A cut of half a second never costs the majority. |
| **Count from the majority of replies, and let each reply name the servers that its sender has lost** | Built. It costs one byte a reply. |

One unheard server is waited for only briefly, since all that it has is on another. Several are waited for up to 2 s, unless all who answered have lost them too.
Only an event that was awaited from its close still leaves at its cutoff with several unheard.

On five processes, with one cut off for half a second and a resume there between the end of the searches and the deadline, all 40 trials got every result.
