# A row for each block, against counting by pack

**The problem.** A block's row has a random key, and is written three times: when the block comes, when it is re-coded, and when it dies. Could the counts lie with the pack instead?

**The other design.** The pack that a block first came in keeps a row for good, with each block's count and present place. Files name that pack. The block's own row only leads an equal
upload there, so it is written once and deleted without being read. Re-coding then changes one row for each pack, and none for each block.

Both were measured as the rows that they would touch, on the real tables (`BenchmarkCounting`, in 268c893, and since removed). Neither side of it is the whole state machine.
10,000 blocks come each second and are re-coded after 10 s, and four in five die at random 20 to 40 s after their birth.

| for each block | rows | CPU, µs, three runs |
| --- | --- | --- |
| packs of 10, stripes of 200: a row for each block | 7.7 | 15.6, 16.7, 16.8 |
| the same, by pack | 6.5 | 15.0, 15.0, 15.3 |
| packs of 2, stripes of 12: a row for each block | 9.9 | 24.9, 25.6, 26.4 |
| the same, by pack | 8.7 | 24.3, 25.0, 25.8 |

Counting by pack wins by 0.6 to 1.5 µs a block, which is under a twentieth of a commit. What it saves at re-coding it pays again at death: blocks that came together die apart, so each
death reads and rewrites a row that is larger, and as random.

**The choice: a row for each block.** The gain does not pay for files that name places, a row that outlives its pack for as long as any one block does, and large packs whose whole
row is rewritten for each copy or deletion. It would be worth another look for data that is re-coded and never dies.
