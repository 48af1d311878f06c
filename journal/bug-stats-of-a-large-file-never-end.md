# Many `Stat`s of one very large file never ended

Found by: an independent tester (a model) of the clients and connectors, as a lead.

**How it showed.** 200 at once, of a file of 96,000 blocks, took a gateway to 1.25 GiB, and none ended in 60 s.

**Cause.** Each gathers all the file's blocks, in 94 queries. Nothing bounded how many did so, and they all advanced together.

**Fix.** One whose first answer lacks some blocks takes a share of 96 MiB, by the size that its list will have. It waits 8 s for that, and is then `overloaded`.

| 200 callers for 40 s, four nodes on two busy cores | answered | the gateway's peak |
| --- | --- | --- |
| before, two runs | 0 | 557 and 905 MiB |
| after, one run | 8; the others were told to come again | 753 MiB |

So they now end in turn. These runs do not show less memory, since the peak counts garbage too.

**Left.** One alone takes 3 s there, since each query decodes the whole row. The same tester suspects that one key with over 16 namespaces on a node can take every read worker, since a group's first job always passes. [It could](bug-one-key-takes-every-read-worker.md).

**Cost.** One key has two such lists of the largest files under way at a gateway.

**Test.** `TestTheDescriptionOfALargeFileWaitsForRoom`.
