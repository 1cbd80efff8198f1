# One city's trouble stays its own

> **Partly overturned.** No region plans ahead in the first half of a tick: see [a-regions-cores](a-regions-cores.md). None plans while it awaits answers, and higher tiers stop earlier: see [probes-first](probes-first.md).

This overturns the barrier's part in [tick-driver.md](tick-driver.md), and its order of work under overload.

## The problem

While one city of a country had far more matching than fits, the others lost 2% to 6% of a run's results, all in the surge's third of it. There were two ways across.

- **The barrier.** No region planned until all had finished, so one late region left every other a quarter of a tick.
- **Shared servers.** Regions are cut by cost, so the troubled city soon is on every server. Work went cheapest first, whoever it was for. The surge's cold queries, whose cost nobody knows, went ahead of every costly rider.

## Planning while waiting

A plan changes no path, so a region that has planned still holds its tick and can answer for it. It only cannot do both at once.

| Option | Verdict |
| --- | --- |
| Wait only for the regions that may probe this one | A lonely rider probes nearly all, so that is the same barrier. Not built. |
| No barrier: plan as soon as one's own queries are done | Parts of a plan cannot be broken off, so the last probes of every healthy tick would wait for them. Not built. |
| **Plan after a tenth of a tick with nothing to do**, and break off for a probe | A healthy tick is as it was. The engine's plan had to go on where it left off. |

The same goes for a region whose own search only waits for answers. It was not timed alone. In a traced tick of a surge, two regions were done at 130 ms, and had 1 and 3 ms of work left when the others let them go at 720.

## Whose work is too much

| Option | Verdict |
| --- | --- |
| The newest queries | Other cities' rides start too, and a wrong place makes old queries dear. |
| Equal shares for the squares of a grid | A troubled suburb costs what a healthy centre does, and there are many of them. |
| What a place needed lately | A slow rise becomes its due, and a restarted server has no past. |
| A region judges by its own paths | It may hold only a city's centre, at a hundred times the cost a path. |
| **Cities, weighed by their roads, over all regions** | Needs no history and no measure of what fits. The only one built. |

Regions tell each other what each city needs, with their heartbeats. A city may have 1.5 times what the median city needs for as many roads, with some slack for towns. Its cheapest warm queries get that.
The rest go in a tier that rises with each doubling, so a city at its peak does not share the fate of one in trouble. Probes carry their tier. Searches, answers, plans and warm-ups all go by it.

A wrong verdict costs nothing while everything fits, so the rule can be rough.

## Measured

A country of 13 cities and 160,000 vehicles, on four servers of one core of a shared machine. `bench --surge-city` added 20,000 to 40,000 queries on one city's costly riders, to the country's 4,000, for a third of the run. One run a row.

| Build | The surge, on time | The other cities, over the run |
| --- | ---: | --- |
| Before | 39% | 94.1% to 98.4% |
| Tiers, and planning while waiting | 37% | 100% in eight; 98.6% to 99.3% in four |
| The same without shortlists; another seed and city | 93% | 99.99% in four; 98.6% to 98.7% in eight |
| A later engine, and 40,000 queries | 55% | 99.86% to 99.98%, and 99.5% between cities |

In the middle rows, the cities that lost had about one tick late. A feed has riders of several cities, so its event waits for the troubled one until the searches stop. That leaves 250 ms, and in each run one gateway once took over 200.
In the last row no such tick stands out, and its losses were not traced. So the aim of 99.9% is met in most cities of some runs, and **is not shown for all**. A feed for each city would not wait for another's queries, unless one of its riders has no path.

Stopping the higher tiers earlier would leave more slack, and cost the troubled city a fifth of its time. It was not built.

We had expected to need a rule in the balancer too, lest it crowd the healthy cities onto one server. These runs showed no loss from that, and spreading took the surge's ticks from 28% on time to 65%.
