# Hedged positions

A gateway holds positions for up to 100 ms. If it stalls then, or before it reads them, they are late unless their sender repeats them elsewhere before the close.
The client did so after 200 to 250 ms of silence. So each stall in a tick's last 300 ms lost up to 1% of that tick, and 99.99% allows 3% in five minutes.

| Option | Verdict |
| --- | --- |
| A shorter patience all the time | A reply takes up to 150 ms when all is well |
| In the last 250 ms, repeat after 60 ms | Most requests wait longer than that for their round, so it copies about 4% of the load. It misses the last 60 ms. |
| Ping each server near the close | A small client would send four pings where one copy does. It misses the last 60 ms too. |
| Accept a repeat after the close, on the sender's word | `late` would no longer follow from the cluster's time |
| **40 ms before the close, copy what has no reply yet** | Built. What is sent after that goes to two servers at once. |

Two rules keep the copies few.

- **A server that answered anything 130 ms after it got a request has passed it on.** Every request waits for every shard, so during an election none has a reply. Without this rule all of them would be copied.
- **Copies are at most an eighth of the bytes sent lately.** A sender that is always last, or a cluster that is overloaded, gets no more load than that.

With mobile delay about 2.5% of positions are sent in the last 170 ms, by count. The client learns the close from `Tailwatch-Closes-In`, and from the two ticks before if this one has had no reply.
With one URL, or with `withGiveUpAfter(0)`, it makes no copy.

## What it gains

| Run | Refused before | After |
| --- | ---: | ---: |
| A quarter of the city, and 23 stalls of 450 ms that begin near a close | 13,625 of 33.8M | None |
| The city, and three crashes | 2,000 of 186M, on 0.6.0 | None |
| The city in a bad hour | Not run | None of 540M |
| A quarter of the city, with pauses, while all five servers also keep stalling for up to 330 ms | Not run | 2,000 of 31.8M |

Each is one run, and has [quick elections](quick-elections.md) too, so the hedge's own gain is not measured. In the last row the copy's server can be stalled as well.
The servers' CPU time was 2.35 s a tick against 2.41 in the first row, and 7.3 against 6.8 in the second, which has other changes too.

## A smaller budget

On ten slow machines copies were 5% to 9% of the positions, since a sender that falls behind sends more just before the close. They are now a thirty-second at most, which still covers mobile delay's 2.5%.
A sixteenth of a tick's bytes is reserved for servers that have answered nothing for 130 ms, so copies that are only a precaution cannot use up what a stall needs.
Three [bad hours](runs/bad-hours.md#with-covered-teams) then refused 377 of 1,162M positions. It was not run on the slow machines.
