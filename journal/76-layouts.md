# From a node to its packs: an index by layout

**The problem.** Every mark on any node made every namespace log an entry and scan all its packs, on its leader: 30 million rows at the target, several times for one failure.
`status` scanned too, and gave up after three seconds. Entry 26 had turned down an index by node, at 17 to 50 µs a pack.

**Options.**

| | a small commit pays | a namespace that spans the cluster | `status` | |
| --- | --- | --- | --- | --- |
| counts by node, and a scan if the count is not zero | almost nothing | scans everything, for every failure | scans, since counts by node cannot say what is lost | on paper |
| counts by lease and set of nodes | a read and a write for each pack | scans about half, since a lease passes through 30 copysets | sums many rows | on paper |
| an index by node | 3 or 9 keys for each pack | in proportion | reads the node's packs | entry 26 |
| **an index by layout, with a count** | one key for each pack, and a read and a write of its count, coming and going | in proportion | reads the counts | built |

Cells alone would have made the first good enough for 200 namespaces. The last was chosen since it is also right for one, and since it hands repair its packs by copyset (entry 77).
The marks of faults are part of the layout, which did away with the table of faulty packs. A count is now one answer from one state, which did away with counts that trouble had overtaken.

**What it costs.** `BenchmarkLife`, three runs of each side by side, on a machine with a load of over 60:

| | rows a commit | µs a commit |
| --- | --- | --- |
| batches of ten, before | 11.33 | 13.6, 16.4, 17.0 |
| now | 11.98 | 14.5, 16.4, 19.2 |
| a pack for each commit, before | 29.25 | 40.4, 40.9, 44.3 |
| now | 35.80 | 43.5, 45.2, 53.1 |

With rows that outgrow memory (`Life/cold`), it is 23.1 rows against 26.8, 32.1 writes of Pebble against 33.6, and no difference in time beyond the noise.

Leaving young copies out of the index would save most of that. It was not tried: they can be many, for good where zones are too few for stripes, and would need a second way to be found.

**What it saves.** With 150,000 packs a count takes 75 to 138 µs, where it took about 2.2 µs a pack. Listing a need takes 8 µs, and applying its replacement 14 to 19.

**A trap.** Repair and reports move a pack from one layout to another. So whoever pages through layouts can miss a pack that moves behind it: a drain could end early, or a crashed store count as checked.
Counts therefore take all layouts from one state, and an inventory check merges the layouts in the order of lane and ID, which never change. A pass may miss a pack, since a count follows it.

**No entry for those who hold nothing.** Rule 3 needs the log to know of a failure only when a pack enters, and a leader already puts news ahead of every proposal. If its map is stale the pack enters, the node
then holds something, and the next tick tells the log. Drains are the exception: one is over only when no gate can let a shard in, so all hear of it at once.
