# Evidence from a stream

## The problem

One trail list has a tail 90% of the time, but among nine strangers. Only time tells them apart.

## Who counts

| Option | For | Against |
| --- | --- | --- |
| The servers | In a prototype's study it put the follower first in 98% of downtown rides, against 95%, and gained most in herds | Ten minutes of every path, in the log and in the regions |
| **The subscriber** | Nothing new on servers. `incident` and the demo use the same class. | The live map needs a twin in JavaScript, and a reload starts again |

The count is a sum, where the map's list for the default measure counts one unbroken stay. A tail is out of the top 10 for a tenth of the time, so an unbroken stay would keep starting again.

A stale result counts neither way. A late one has exact matches, and could have counted, but one rule is easier to trust. The map makes one exception: the 60 results that it asks for on opening are late only because it asked afterwards.

## Metres and turns

Results have no places, and a phone's token reads no paths, so the caller gives the rider's fixes. Adding up raw steps would count a standing phone's jitter, and a wild fix twice. So fixes pass a median of five, and then legs of 40 m.
They run to the tick in which the vehicle was last listed: a stranger that has turned off gets no credit for later turns.

## The simulated tails

The followers so far copied their riders exactly, which a trail query scores as zero. The new ones are a scenario of their own, so that all measured traffic stays the same: 200 ticks of each earlier scenario have the same digest as before.
[The rates](../docs/meaning.md#trail-queries) count from a tick at which the follower is already there. One that joins later must first overtake the strangers' counts, which took about two minutes in the study.

A rush hour was expected to keep strangers listed. It does the opposite: with thousands on one route the list turns over, and the follower itself is pushed out.

## The demo and the map

A follower that is 25 s behind from the first tick starts far from a trail that does not exist yet, and is not listed for most of a minute. So tails start 5 s behind and wait. The demo's rider was chosen from twenty for a follower that is tenth at first
and first after 55 s. Of the twenty, all were first within three minutes.

On a phone the map kept the rider in the middle, and the follower was off the screen. It now zooms out to the lag.
