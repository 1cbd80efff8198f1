# A map that outlasts its server

A page belongs to the server that served it, and stayed stale for good when that one died.

| Option | Why not, or why |
| --- | --- |
| Tell users to put a load balancer in front | Works, but the demo and most trials have none |
| Send the browser to another server's page | The token would have to travel in the address, and the page would lose a silent rider's last position, which no server has after a minute |
| **Stay, and call the other members across origins** | Chosen. Each server admits its members' origins and no others, and tokens are needed as ever. |

Only the last was built. In the demo, killing the page's server showed no stale banner in samples 0.7 s apart, and freezing it showed one for under 1.5 s.
A reload still needs the first server.

The page asks three other members at once, and only when its own is 300 ms late with the status. Going round them in turn would take a timeout for each,
and behind a proxy none of them can be reached.

Time in the list comes from the 60 kept results. Those are all `late` when they are read, so each opened page would have added 60 stale results to the metrics
and the alerts. `?counted=false` keeps them out.
