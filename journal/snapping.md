# Snapping noisy coordinates

## The problem

With 4 m of noise, an outside trial on real roads doubled the score of 39% of followers. A fix that lands on the other carriageway, or on the street under a
bridge, is a kilometre away by road. One or two of those among 120 fixes are enough. The aim was under 5%.

## Options

`SnappingBenchmark` drives 4,000 pairs at 10 m/s, with Gaussian noise of 4 m along each axis and 10° in bearing. Seed 77 was not used for tuning. Its
noise is independent from fix to fix, and real noise drifts, which would favour the tracks less.

| Doubled | Nearest | Bearing and one-way | Track | Both |
| --- | ---: | ---: | ---: | ---: |
| Monaco, 20 m behind | 21.6% | 8.2% | 0.0% | 0.0% |
| Monaco, 30 m | 19.4% | 5.5% | 0.0% | 0.0% |
| Monaco, 50 m | 13.9% | 2.3% | 0.0% | 0.0% |
| Monaco, 30 m, twice the noise | 33.6% | 24.1% | 6.7% | 2.7% |
| Nanjing, 30 m, no one-way data | 32.9% | 27.7% | 0.1% | 0.0% |

A bearing meets the aim only from about 35 m behind. Its weight hardly matters. At 20 m, with seed 1:

| Most metres added, reached at | 10° of noise | 20° |
| --- | ---: | ---: |
| **20, at 60°** | 8.3% | 11.0% |
| 20, at 41° | 7.9% | 13.5% |
| 20, at 29° | 8.7% | 17.1% |
| 40, at 60° | 7.9% | 13.6% |
| 10, at 41° | 9.0% | 13.5% |

We take what remains to be roads that run the same way side by side, which no single fix can tell apart.

## Why servers do not follow tracks

Any server takes any position, and a repeat must snap to the same point or it would be a `conflict`. Following a track needs the vehicle's last points at
the gateway, and makes the point depend on the order of arrival. A file has neither problem, so `replay` runs Viterbi over each vehicle whose nearest roads
hop. On 2.1M noiseless rows of Nanjing it changed none of 1,400 results, and the replay took 7.2 s against 5.9.

So a live fleet should still be map-matched before it is sent.
