# Which file a server maps

## The problem

Servers mapped `index/roads-v3.bin` in the graph folder. We only ever replaced it by a rename, and took that for safe. But `cp -r other/. city`
opens the existing file and writes into it, and a mapping shows every write. The server then read another city's distances, marked the results
exact and stayed ready. The checksum had been checked once, at the start.

## Options

| Option | Why not |
| --- | --- |
| Watch the file's size and time, or check it again each tick | It notices afterwards: some results have gone out. A check reads 0.9 GB. |
| Make the file read-only | Root, who runs most containers, writes anyway. |
| A private mapping | Pages that the process has not written still follow the file. |
| Put the fingerprint in the name | Stops another graph, but restoring a backup of the same one truncates the mapped file first. |
| Read it into memory | 0.9 GB for each server, neither shared nor pageable; 6.3 GB for ten cities. |
| A nameless copy for each server | Safe and pageable, but not shared, and copied at every start. It is the fallback. |
| **Map a copy in the user's cache, named by the fingerprint** | Chosen |

These were weighed by reasoning; only the last two were built.

## The choice

Nothing in the graph folder is mapped or read after the start, so there is nothing to notice. The index is built in the cache too: built in the
graph folder, it could be overwritten before its checksum was taken. The graph folder keeps a spare, since people ship the index with the graph.
The spare is copied first and the copy is checked, so it cannot change between the check and the use.

The price is the disk for a second copy, and one copy's time at a machine's first start. The cache needs a limit, or every graph ever opened would
stay. No record of who uses a file is needed for that, because deleting a mapped file harms nobody: at worst the next server does not share it.

Writing into the cache's own files would still corrupt a server, as writing into its data folder or its jars would.

## Reading and writing a graph folder


On an AMD EPYC with 8 threads allowed, by calling `GraphFolder` and `Snapper` directly. The machine had other work.

| Job | 500,000 intersections | 5,000,000 |
| --- | ---: | ---: |
| Read and check a graph folder | 1.5 s | 9.9 s |
| Write one | 0.4 s | 2.9 s |
| Snap, in random order, on one core | 580,000 a second | not measured |
