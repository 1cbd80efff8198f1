# A lost zone at the limit

## The question

What do the day and the peak lose when ten separate servers of 4 cores lose a zone, where does the time go meanwhile, and what do the changes against overload gain there?
One machine cannot say. The ten and their two senders need 56 cores, and what makes the cliff on separate machines is the price of a byte and the hosts' changing speed.
The day and the peak each get twelve machines, so that both run at once. They are taken three times: for the tables before any change, after the first changes, and for old against new in turn.

A further question came of the first runs. After a restart of all, 7 of 48 samples differed from the oracle, also before any change, and one machine does not show it. Which outcome is wrong: the log's, the sender's or the oracle's?
