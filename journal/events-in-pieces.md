# A feed's event in pieces

> **Partly overturned.** A batch now stops waiting however much is missing: see [the-last-moment](the-last-moment.md).

## The problem

The peak on ten separate machines was 85% on time, and **93% of the loss was `late`, not `incomplete`.** Half of the regions had merged 430 ms after the close, and the last at 698. But half of the servers had written only at 840.
A feed's riders are in every region, so every event waited for the slowest. Then a million results were packed, encoded and sent in one burst of 130 to 200 ms, with 41% of the cores idle.
The cutoff leaves 100 ms for that. So a region that ran to its end made 60% of a tick late, where it should have cost its own last results.

The burst cannot be made short. Its 140 MB take 112 ms on one link of 10 Gbit/s, and with UUIDs five times as long. They have to leave sooner.

The Java client added to it. When a feed's event has not come half a tick after the close, and is 125 ms later than the last, it opens a second stream on another server, in case the first is cut off.
A tick that is slow for all does that to every feed at once: a thousand handshakes, and every result collected and sent twice. That is by reading. It fits the two ticks that [the first quiet run](the-peak.md) lost, but no trace of those was kept.

## Options

| Option | Verdict |
| --- | --- |
| Pack each event as its results come, and send it whole | Not built. It saves the cache misses, and leaves TLS and the wire, which are most of it. |
| Begin the frame early, in the form as it is | Impossible. A frame starts with its length, has its results in order of id, and says of each whether it is late. |
| Give each feed riders of one region | Feeds are the user's, and regions move. |
| An earlier cutoff for all | It would cost a quiet cluster results that it has time for. |
| **A form with several frames for an event** | Built, as `feed.v5`. The others stay. |
| **A cutoff that follows the measured burst** | Built, for the forms that have no pieces. |

## The design

**A piece is a small event.** It goes through the same packing, names and encoding, so it has its own names, and a client merges by id. Only final results go early. Whether the event is late is for the last piece to say, and the meters count with that.

**Each round takes half of what is left,** if a feed then has 100 results for a piece. So a feed of 1,000 goes as about 500, 250, 125 and 125. That is five writes where it had three slices. A round for each of a tick's 60 parts would leave nothing for the end, but a write costs as much as 100 results.

**Pieces queue behind a slow reader,** and no batch waits for that. None is begun while the one before it waits for names.

**A piece shows the client that its server is not cut off.** So the second stream waits until half a tick after the newest piece. In a quiet tick that is still in time.

**`LastWrites`** keeps the time from a batch's last result to its last write, for five ticks. If 1.25 times their median is more than the cutoff leaves, a batch stops waiting that much before the deadline, but a third of a tick at most, and only if it has most of its results.

## Measured

See [the whole peak](the-cost-of-a-query.md#the-whole-peak). The pieces were not measured apart from the other changes there, but the time from the last result to the last write is theirs.
It was 72 to 89 ms in three runs before, and 16 to 27 after. With UUIDs on two servers of one core it went from 295 to 44, in one run each. `LastWrites` has only its stepped test.

## What stands in the way

- JSON has no pieces, since an event is one line. At the peak its burst is over half a core-second on each server, by [its cost a result](results-in-parts.md#json-and-single-streams).
- The last piece still has an eighth of the results, and all of a region that is much later than the others and gives its results at once.
