# 417. Old small stripes merge

**Problem.** Re-coding and batches make stripes of 1 MiB at most, uploads of many files 2 MiB, and nothing made them larger. At the target's rate that is, by arithmetic, 500,000 more shards on each store every day. A hard disk pays a seek for each whenever it scrubs, rebuilds or audits.

## Options

| question | option | why, or why not |
| --- | --- | --- |
| how blocks move | An ordinary swap, which points each block's row to the new pack | It needs no change of the state machine. But 16 MiB of small files are thousands of rows with random keys, which are cold by then, and one entry would read and write them all while commits wait. Several entries cannot share the work, since no block joins a pack that has a row. It was not built. |
| | **Slices, as for re-coding** | Chosen. The stripe's row says where its bytes have gone, so an entry writes a row for each stripe and none for a block. A reader follows one more row. |
| which stripes | A queue in the rows | It costs a row for each stripe, and would lack those of level 2. |
| | **The table of packs** | Chosen. An ID begins with its lease, which is a log index, so the table is in the order of age. |
| what is old | Marks of logged time in the header | A new replicated field for something that decides no safety. |
| | **A node's own memory** | Chosen. It notes the log's index, and after `--merge-after` takes the leases up to that. So a stripe merges when it is one to two hours old, and a restart puts that off by an hour. |

A merged stripe is closed at 16 MiB, or at 8,192 blocks. So files of under 2 KiB make smaller ones: the entry, the list of moves and the pack's contents each have about 50 bytes a block, and those stay near half a megabyte.
A stripe is small below half of both. The first bound was 2 MiB, which passed every test and left out just the packs that `put -r` makes. Only a real cluster showed that.
A namespace with a smaller `--block-size` or `--max-staged` gets smaller stripes in proportion.

The state machine follows any number of slices, and counts a block in each pack on its way. It does not know what is small. `model/previous.pml` has the second step.

**Level 2's counts of work.** To see whether a stripe has slices, its row must be read, and level 2 did not always read it. A query's cache does not know the level, and to read the header for that would cost every read of a re-coded file.
So the look is left out of the count, and is added once the row is asked for in earnest. Levels 0 to 2 replay as they did.

## What it meets

| with | what happens |
| --- | --- |
| expiry | Blocks that have died are left out. If one dies during the move, its stripe's other blocks go by their rows. Stripes merge in the order of their age, so under `--keep-for` a merged one tends to die whole. |
| compaction | It takes a merged stripe apart into small ones, 1,000 blocks at a time, and those merge again when they are old. Overwrites are not kept apart in a merge, so history that is kept for over an hour and then thinned is written twice more. |
| branches, transactions, copies, names, quotas, access keys, mirrors | No block's row changes, and no namespace's stored bytes. |
| a repeated swap | Its pack's name has been used, so the gate refuses it. |
| an upload of equal bytes | It takes the block out of every slice on its way. |
| backup and recovery | As for any swap. The old stripes stay until the new one has been read, and until the backup has that. |
| a raise of protection | Only stripes of the present scheme merge, and a slice never leads to another scheme. |
| a full disk | A merge needs a client's room, and waits in silence without it. |
| a mixed cluster | It begins once the namespace is at level 3. |

## Measured

Twelve processes on an overloaded machine, with their files in memory, and one run. `put -r` stored 65,536 files of 4 KiB. One client then published a tiny file every 20 ms.

| | before | after |
| --- | --- | --- |
| shards, by `audit` | 2,127 | 207, for the same files and 3,268 more |
| that client's p50 and p99 | 6 and 17 ms, in seconds without a merge | 7 and 29 ms, in those with one |

All 256 MiB were merged, at about 45 MiB a second while it ran. Every file then read the same, also with a store killed, and the audit was clean after that store had been wiped and rebuilt.
One node merges one stripe at a time and rests as long, so a single namespace that brings more small files than that falls behind. That was not tried.

76 seeds of the simulation passed with merges in them, and 10,000 random histories, of which 1,125 had a block two steps away.

**Limits.** A node looks through all of a namespace's packs once after each start, at a tenth of a core. The rows of the small stripes stay, without their shards, for as long as their blocks live.
Rot in a merged stripe has 16 MiB rebuilt. The pace was not measured on hard disks.
