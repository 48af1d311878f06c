# Blocks from before level 2 missed raises of a protection that was chosen for them

A lead of an independent tester (a model), in [journal 322](322-checking-the-fixes-of-level-2.md). It was reproduced on the state machine, and not on real processes.

**How it showed.** A block that de1d3e55 had written stayed 2+3 after the copies had been raised to five, though its commit had chosen `auto`. The audit was clean. One of 600 random histories across the upgrade ended so,
and so did every block that had been put under two protections, when the one of the other kind was raised.

**Cause.** An old row does not say what was asked. That was guessed from its pack and the present settings, so the guess changed with the settings, and it never allowed for a commit that had skipped the block. The audit did not guess at all.

**Fix.** An old row has a bit for "unknown", which it keeps when it is written again. The header remembers whether the copies, or the stripe, have been raised since level 2, in two fields that only level 0 used.
Such a block is owed the parity of each kind that has, at the gate, in the pass and by the audit. It keeps its own kind where it can: 6+3 becomes 6+4, and not five copies.

**What cannot be known.** In a `replicated` namespace, put the same bytes twice, the second time as `erasure` while the stripe is no stronger than the copies, and then raise the stripe, all at level 1.
Every row is then byte for byte what it would be had the second put been `replicated`, as `TestTheUpgradeMendsABlockWhoseSecondProtectionWasRaisedBefore` checks. The same holds with the kinds exchanged.
The upgrade could only strengthen every block of each namespace whose settings have ever changed, be it only the retention. That was built, and [undone](bug-finish-fills-the-cluster.md), since it was worse than the bug. So that test is expected to fail.
The settings with which the namespace was born would not narrow it safely: a kind may have been lowered and then raised to where it was. Nor would a block's count of references, or its pack's lease, since files expire and packs are compacted.
Any later raise of that kind mends the block, and so does another put.

**Cost.** The first raise of either kind after the upgrade re-codes all older blocks that have less parity, also those that never chose it.

**Tests.** Those of the upgrade in `internal/metadata/namespace/protection_test.go`, and `OLD_ROWS` in `model/owed.pml`.
