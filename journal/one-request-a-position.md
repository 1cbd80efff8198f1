# A sender of one position after another

**Problem.** A forwarder that posts each position alone, and waits for the reply, saved 16 of 150 at 30 a second. Each request waited for the end of a [round](rounds.md) of 100 ms.

| Option | Outcome |
| --- | --- |
| Only say so in the manual | The first program that many users write loses most positions |
| No rounds for small requests | A city of small senders pays an entry for each |
| No wait for a request of up to four positions, while its gateway has had at most 100 requests and 1,000 positions in this second and the last | 150 of 150. A busy gateway works as before. |

The third was chosen. It helps small sites only: the leader still gathers for 10 ms, and a busy gateway still carries ten requests a second on a connection. The manual says so.
