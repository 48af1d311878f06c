# 246. A store's cache misses

**The problem.** Stores, packs and upkeep took 26% of the servers' CPU late in a long run ([journal 245](245-five-minutes-at-forty-thousand.md)). A fifth of that was the index, at about 8 µs for each shard's life.
That is five lookups in Go's map, each of which waited for memory five times in a row, and a save of every changed run with each lot of the trash.

**The roofline.** Five lookups of three lines, sixteen at a time, are 0.2 µs. The bytes need 13 µs a commit in the files alone ([journal 211](211-a-row-for-a-run.md)).

## What each change gained

Shares of the servers' CPU at load 1.8 on 16 cores, in the second minute, one run each. **The second run also had [larger stripes](247-what-shares-a-stripe.md), since removed, and so about a third fewer shards.** That flatters the rows marked †.

| | before, % | after |
| --- | --- | --- |
| A hash table of our own for the runs, which fetches for sixteen names at once †: finding a run | 1.51 | 0.24 |
| A new lot is saved without the runs, and an emptied one goes with the next save †: saving | 0.46 | 0.25 |
| A busy store keeps its segments open for 4 s and not a quarter of one †: beginning a read | 0.43 | 0.20 |
| Scrubbing reads neighbours at once, from the places that its listing gave † | 0.50 | 0.21 |
| Links sum their frames with XXH3. That takes 5 ns for a header and 1.2 µs for 100 KB, where CRC32C took 19 and 4.9 | 1.24 | 0.44 |

These matter only later in a run, and were not measured by themselves:

- The runs in memory follow the machine, at a 32nd of the tables' share. A dead segment no longer pushes a living one out of the list of each segment's runs.
- The tidier's copies are not checked for being new.
- A disk with 1 GiB free is measured twenty times a second, and not at each batch. That had needed 4 GiB.
- A table is scrubbed in reads of 128 KiB and not 4. The first try ignored an error of the larger read, and so the check of a table's footer; the test of flipped bits caught that.

## Set aside

- **CRC32C by carry-less multiplication** would save about 1% more in the shards' sums, which are stored and so cannot change. It needs assembly of our own.
- **Not checking a segment's name at each question** would save 0.45%. A store would then vouch for a file that has just been removed.
- **Huge pages for files in memory** would make only the benchmark faster.

## What is left

The bytes: writing them is 2.7%, reading 1.7, laying out and checking records 2.3, and the workers' hashing and coding 1.4. No other function of a store has half a per cent.
**The budgets of 15 µs for the stores and 25 for upkeep are missed.** On a virtual machine whose pages come from the host at their first touch, writing took 6.3%.
