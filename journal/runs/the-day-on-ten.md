# The day on ten separate machines, with teams

## The question

Is the country by day 99.99% on time on ten shared machines of 4 cores in three zones, and 99.9% with a zone lost? Do teams form there, and do they pay? Is the peak?
One machine cannot say. Ten servers and their sender need 48 cores, and what teams are for is the stalls of separate, shared hosts. The smallest cluster that can is the ten, with one sender of 8 cores.
