# 270. What waits for the backup, and whom a recovery must hear

**Problem.** Three known issues could each lose a snapshot that someone had cited (entries 221, 232 and 234). One could be read before it was backed up. Nothing waited while the stores were full or their zone was down.
And a recovery took an emptied keeper's "I have nothing" for an answer. The last two have one cause: nothing outside a namespace knew where its backup was, or whether it had one.

Only the chosen options were built. The rest were set aside by reading.

## Seeing a snapshot

| option | verdict |
| --- | --- |
| Two entries: one prepares the snapshot, and one shows it once that is backed up | A recovery could end between them, so the first would have to count anyway. Each snapshot would wait for a second commit. |
| Hold every read while any snapshot is not backed up | A stalled backup would stop all reads. |
| Hold just the answers that show it, by how far the replica has heard that the backup is | After a restart a replica has heard nothing, so ten-year-old snapshots would need a keeper. |
| **The same, and the leader then tells the log** | Chosen. The entry comes after the acknowledgement, so nobody waits for it. |

A snapshot's row names the entry that last changed it. A read compares two numbers in the header, which it has decoded anyway, and looks further only in the milliseconds in which they differ.
The main job gains an entry for each snapshot and each removal: four a second. In a profile of it, the new functions had one sample in 6,700. A follower without a leader asks the keepers itself, or an acknowledged snapshot might not read in an outage.
A seal's own result does not wait, since it goes only to the root, whose tombstone is as good as a backup. So `ns rm` works while the backup stalls.

## Whom a recovery must hear

| option | verdict |
| --- | --- |
| Wait for both keepers | Both can be emptied, and a stand-in is still unknown. |
| Refuse if any candidate has ever had another disk | In an old cluster every recovery would need `--force`. |
| Keepers record each other | The record goes with the disks that are lost. |
| The root lists the two keepers | No store could stand in while the root is down, as entry 221 says. |
| **The root lists all six candidates, by incarnation, from the namespace's creation** | Chosen. It changes only when a candidate does. It also refuses for a stand-in that never had anything. |

The record takes about 30 bytes a namespace, and at most 67, so the largest message rose from 17 to 18 MiB.
A replica with an old map could go on counting a store that the root had forgotten. So the log first names the new map's epoch, and a keeper must have that entry. `model/keepers.pml` holds in 113,109 states, and breaks without each of its seven clauses.

## When no store can take it

| case | rule | why not otherwise |
| --- | --- | --- |
| The log and tables have used the reserve | Backups get a sixteenth of it by what they have written, not by what is free. | Before, others' use of the first sixteenth shut them out, just when a full cluster deleted. |
| Even that is used up | The root records that the backup is given up. Removals and collection go on, and a new snapshot is `full`. | To wait would never free room. |
| The only other stores are in a zone that is down, or there are none | The root records it, and all goes on. | Three nodes could never cite. A backup on the replicas' own nodes would be lost with them. |

A backup that was given up may name erased files, so a recovery from it needs `--force`. In a cluster of three a survivor needs none: there is no store to name or to wait for, and the command's own question says what is given up.

## What failed

- Replicas disagreed in the random histories. A commit's result lies in memory that is used again, and the mark on one stayed for the next. A marked result is now a copy.
- Dropping a replica of the root put the root on the backup's list, which had done no harm until the list needed a namespace's record.
- The mutant `order-an-erasure-before-the-backup` survived about half of its runs. Its test now lets the first lease end, gives an order time, and counts the shards before the stores restart. That catches it 8 times in 9; why not always is unknown.

`model/era.pml` now also has the stores' refusal of an ended era's leases (entry 230). It holds in 350,331 states, and old voters acknowledge a put after the recovery without that clause, or without any of the fence's three.
