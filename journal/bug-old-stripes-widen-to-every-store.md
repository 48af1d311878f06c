# Raising the copies widened old stripes to every store

A lead of an independent tester (a model), in [journal 323](323-checking-the-fixes-of-two-faulty-disks.md). It was reproduced on the state machine.

**How it showed.** On seven machines, `--copies 4` made de1d3e55's 4+2 into 4+3. That leaves no machine to repair or drain onto, and the owner had not asked for it.

**Cause.** An old block [may have been put as copies too](bug-old-blocks-second-protection.md), so it gets their parity, in its own kind. It kept its number of data shards if the result fitted at all, and became copies if not.

**Fix.** It has as many data shards as leave one machine spare: 3+3 on seven, and 4+4 in place of five copies on nine. With no room for two, it becomes the copies that were asked for.
The parity must still rise, since nothing says that the block was not put as copies.

**Cost.** The narrower stripe takes more room: 2 times the bytes, against 1.75.

**Test.** `TestAnOldStripeThatFollowsTheCopiesLeavesAStoreToRepairOnto`.
