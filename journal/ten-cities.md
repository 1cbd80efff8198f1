# Ten cities on twenty machines

## The question

Are ten clean cities, 20M vehicles and 500,000 queries, 99.9% on time from the 20th tick on 20 servers of 4 cores, with 99.99% of timely positions saved? Are they on 12?
If not, which step on which server makes ticks late, and what refuses positions? One machine cannot say: it holds a like load for each server on five at most, and every step waits for the slowest of all.
The smallest cluster that can is the twenty, with four senders of 8 cores. Twelve of the same machines answer the second question.
