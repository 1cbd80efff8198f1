# After a restart of all at full size, some exact results differ from the oracle

Status: open.

Found by `bench` on ten separate servers with 6M vehicles, sent in two parts. All servers were killed, and started 7 s later. In four runs, 8 of 56 samples differed. They were 35 to 70 ticks after the kill, and all `exact`.
One of those runs was of 5aed5b84, and 0.7.0 had 2 of 24 in such a run. Three later runs of 5aed5b84, on other machines, had none in 144.

**What differs.** In six samples about one match in eight had a score that was 50 to 1,000 m off, either way, and the others were equal. In two, every score was off, as if the rider's path differed. The vehicles were of any shard, and not ones that the parts share.
The size fits one position too many or too few at an edge of the outage, which the silent ticks then repeat.

**What has been ruled out.** It did not show on one machine, with 100,000 to 300,000 vehicles, five restarts and 420 samples. There, and in one run on ten machines, the export had exactly the vehicles that the sender took for saved, in every tick round the kill.
That run's samples were not checked, and its points were not compared. So we do not know whether the log, a region or the sender's record is wrong.

**Also seen.** In three runs the sender had learnt the outcomes of almost none of its unknown positions a minute or more after the kill, and so checked no sample near it.

**Next.** For a sample that differs, find the tick whose position explains the score, by leaving each out or in. Then compare that tick's export from each replica.

**Test.** None, since nothing smaller shows it.
