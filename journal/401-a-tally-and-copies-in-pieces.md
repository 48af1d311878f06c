# A tally of large replicas, and copies in pieces

## The problem

Each checkpoint hashed every row, at 32 MiB/s, which the scrub shared. A new replica waited for one such hash, was then sent as one stream
at 35 to 70 MB/s that began anew after any break, and was hashed again. All that time a view was open, which keeps every record that memory
had at its moment: a leader's memory rose from 2.2 to 2.9 GiB while it sent a backup's base.

## Options for the check

| option | why, or why not |
| --- | --- |
| A chain of hashes of each entry's writes. | Replicas end their batches at different entries, and a machine writes some rows only at a batch's end. Not built. |
| Checkpoints that each name a range. | Doubts and copies would be confirmed range by range, which changes every rule of the verdict. Not built. |
| **The same sum as before, kept up with each batch, and counted anew by each replica alone.** | The verdict's rules stay. A replica with a tally and one without come to the same digest. |

A write must take the old row out of the sum, so it looks that up. In `years.json` the tally took 15% of the applier's time, and 19% once
re-coding had begun. So only replicas of over 256 MiB keep one. What an entry that was applied ahead has read from the disk is read again.

**A wrong guess:** that range deletions are short. Outcomes are deleted 30 s at a time, which is tens of MB. The first whole run showed a
full hash before each new replica, which took 150 s. The likely cause is that such a deletion passed the bound at which a tally is given up,
while the next count was six hours off. Outcomes and calls are now left out of the tally and hashed at each checkpoint, and a lost tally is
counted at once. **No whole run has been made since.**

## Options for the copy

Sending Pebble's files as they are would be fastest. But the tables with random keys always lie in several levels, and Pebble takes in only
files that do not overlap. So rows go by ranges, up to six at once, and the receiver builds one file of each. The rows come from Pebble alone,
just after a flush that has written everything back, so they hold no memory. Backups' bases and the audit use the same.

On a node of four processors whose machine had no core to spare, 1.8 GB of files arrived in 18 s, at the fifth of its cores that a copy may then take.
**The rate with cores to spare has not been measured.** In that run the learner was given up some time after its pieces had begun to arrive.
It may not have gained on the log: it starts with no filter, so each commit costs it several lookups on the disk.

## Backups

A new base was due when the entries took four times the old one. For a namespace that keeps its history a base saves no room, so it now goes
by the rows' present size. In `years.json` the leader sent 4.9 GB for 18 million commits, against 6.7 GB for 20 million, and each keeper had
2.1 GB, against 2.7. A keeper's start reads only the ends of a large file, and its scrub holds no lock.

## The audit

Its ledger holds for one moment's rows only, so a place to go on from cannot be handed to the client. The audit stands still on its leader
instead, on frozen rows. Going on must be asked for, since the answer is of an older version. A restart or a new leader loses it.

## How it meets the rest

No row of a machine changes. A recovery changes rows without the tally, which is then of another entry and not believed. A full disk drops
pieces and stopped audits. All new rows, entries, files and messages wait for level 3.
