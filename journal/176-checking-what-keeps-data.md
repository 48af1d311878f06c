# 176. An independent check of what keeps data

**The question.** Entries 136 to 138 and 152 redesigned the tables, the stores and re-coding, and much memory is now used again. Can a crash, damage or the upgrade lose a row or a shard, or fake rule 5's proof?
Neither close reading nor these trials found a way.

| trial | result |
| --- | --- |
| Nine nodes of f68191e, killed after 50 s of `publish.json --load 0.06`, with re-coding under way. Then this build with `--table-memory 4MiB`, killed whole under load three more times. | Three audits clean. A last run read back 14,381 paths, none wrong. Of 250 MiB, 3.2 were left to reclaim. |
| Twelve nodes and one load of 210 s, across the same upgrade and a second kill of all. Then, each with a kill: a table's file with keys of the redo log overwritten in part, removed, and cut short; a store's index removed; a segment overwritten in part; eight more kills. | No wrong answer. The audit was clean and every head verified. 449 digests had agreed since the nodes' last starts, and none differed. |
| That run and the short tests of six packages, in a build that fills each recycled buffer and batch with a pattern, checks the buffers' when they are lent again, and compares the sizes of an entry's result, header and leases across its arena's reset. | No check fired. |
| The tables against a map, through power cuts, while every 23rd write of a flush finds no room. | They agree. This test stays. |

**Wrong guesses.** That a failed write-back, followed by a smaller one, would forget a cleared span: the group keeps those until one succeeds.
That a crash would undo an era's emptying of the trash: it does, but each start repeats that before any purge. That a pack could enter again over its own slices: the gate asks whether there is a row, not whether it has shards.

**Left open.** A re-coded pack keeps its row for as long as a block leads through it. The inventory check, a raise and the question about all packs scan those rows too, while `cheaperWay` and `PagesOfAll` count only packs that have shards.
With many small commits they take more pages than they reckon with. That costs only time, and was not measured.

**Not tried.** The processes had their data in memory, so a kill lost no unsynced write, and no disk filled. Those cases rest on the simulated disks.
