# 28. Digests, and damaged logs and tables

A node's replicas share one log and one Pebble database. Until now a bad checksum in either stopped the node until an operator came, and
nothing noticed a replica whose rows had gone wrong under a good checksum. Nothing read the log between two starts, so its damage would have
shown at the worst moment: when a whole cluster comes back from a loss of power.

## Comparing

Two ways were considered on paper. A running hash that every write updates is always current, but needs the old value of each row, and says
what was written, not what is there. A hash of all rows at an agreed entry reads what is there. We took the second. `BenchmarkHash` gave 402
and 454 ns of processor time for a row of 100 bytes, on a busy machine. At the fixed pace of 32 MiB/s, 200,000 such rows took 0.97 s.

Each replica judges only itself, by asking the voters. If the leader judged, the replica that had gone wrong could be the judge. It takes more
than half of all the voters to condemn one. A replica that has seen a difference sends no snapshot until a majority sides with it, because
the copy would be a second vote for the same mistake.

The danger in comparing is a false alarm, from rows that depend on how entries were batched or on a restart. So we ran `test/promises` and
`test/endtoend` once with a build that compared and scrubbed every 200 ms, and ended the process at any mismatch or damage. It counted 41,387
agreements, and no process ended. Three tests of that run failed, none for a mismatch or for damage.

## Damage

The simplest cure is to call the disk a new incarnation. That rebuilds terabytes of shards for one bit of metadata, so it stayed on paper.
The log and the tables are set aside instead, and the node keeps its incarnation. The price is that it has forgotten which Raft IDs it had.
Its own map may be older than they are, so it asks the root, and marks every generation that the root has ever given as dropped.

Two cases are cheaper still. While a node runs, all that its log knows is in memory or in the tables, so a damaged segment is simply retired.
And a table file that holds one group's rows costs only that replica. A tombstone would leave the file to a compaction that cannot read it,
so that group's range is excised.

In `test/healing`, four rounds of damage on one small cluster took 2 to 10 s in all, its start included.

## What was guessed wrong

- We took a failed compaction to be the end of the tables. But Pebble reads a new file in the background at once, so one group's damage
  stopped all groups before the scrub could pin it. Such damage now has a minute to be erased.
- Pebble takes a bad record of its manifest for the end of the file, and a table that was cut short for a passing error. We count what is
  written to the first, and mark the second as corruption ourselves.
- That count at first reported damage under the race detector, where Pebble's file system in memory scribbles on what it is given, as the
  interface allows.
- A node used to report its replicas lost as soon as it had set them aside. In two runs of 27 the four rounds took 34 and 36 s. In the one whose logs we kept, the root
  gave the node a successor before the fresh read, the successor was marked as dropped with the rest, and the node was passed over for 30 s.
  It now reports nothing until it has forgotten.

## What a review found

We took a fresh read of the root to be enough before setting aside. But two damaged nodes each read that the other was fine, and both went on, which ended every group that
they shared. The decision is now an entry in the root's log, which marks the node and refuses the second. Reporting each seat as lost first was considered only on paper. It would
bring back the early successor described above, and with many groups each node could win some.

A leader that had gone wrong since the last checkpoint could also fill a learner, and the two would then outvote the one right replica. A leader now compares before it
fills a learner, so a move takes longer by one hashing of the rows. A voter that needs a snapshot cannot be made to wait, since the checkpoint may need its vote.
- We took it that damage never needs an operator. After a crash of the whole cluster it does: the other voters cannot prove that their own disks are new, and wait
  for `node rm`, which leaves the damaged node running. At first they did not wait, but only because a blank host gave a false answer (entry 22).

## Left open

A wrong row is served until the next checkpoint, and a wrong replica of the root passes its map on until then. The scrub reads past Pebble's
cache but not past the kernel's. The footers of our table format have no checksum (see [journal 117](117-a-tables-footer.md)). Two builds that write different rows for one entry would
have the minority replaced, so an upgrade must not change what an old entry does.
