# Blocks from before level 2 missed raises of a protection that was chosen for them

A lead of an independent tester (a model), in [journal 322](322-checking-the-fixes-of-level-2.md). It was reproduced on the state machine, and not on real processes.

**How it showed.** A block that de1d3e55 had written stayed 2+3 after the copies had been raised to five, though its commit had chosen `auto`. The audit was clean. One of 600 random histories across the upgrade ended so,
and so did every block that had been put under two protections, when the one of the other kind was raised.

**Cause.** An old row does not say what was asked. That was guessed from its pack and the present settings, so the guess changed with the settings, and it never allowed for a commit that had skipped the block. The audit did not guess at all.

**Fix.** An old row has a bit for "unknown", which it keeps when it is written again. The header remembers whether the copies, or the stripe, have been raised since level 2, in two fields that only level 0 used.
Such a block is owed the parity of each kind that has, at the gate, in the pass and by the audit. It keeps its own kind where it can: 6+3 becomes 6+4, and not five copies.

**Cost.** The first raise of either kind after the upgrade re-codes all older blocks that have less parity, also those that never chose it.

**Tests.** Those of the upgrade in `internal/metadata/namespace/protection_test.go`, and `OLD_ROWS` in `model/owed.pml`.

## A raise from before the upgrade

In a `replicated` namespace, put the same bytes as `replicated` and as `erasure` while the stripe is no stronger than the copies, and then raise the stripe, all at level 1.
Every row is then byte for byte what it would be had both puts been `replicated`. The same holds with the kinds exchanged. So no upgrade can pick exactly the blocks that are owed more.

| tried | result |
| --- | --- |
| Strengthen every block of each namespace whose settings have ever changed. | It [filled clusters](bug-finish-fills-the-cluster.md), and was undone. |
| Strengthen a block only on three signs, and only to a stripe: copies become the namespace's stripe, and a stripe gains the parity of the copies. | An independent tester (a model) filled five machines from 60% to 95% with it. Large files had only been moved, the copies had once been raised, and 3+1 became 2+2. I had reckoned only with 6+3, and a ninth more. |
| The same signs, but only where the result takes no more room. | Kept. That leaves only copies which become the stripe. |

The signs are these:

1. The stripe has more parity than at the namespace's birth. The root has the first settings, and the entry that brings level 2 carries them.
2. The block is named more than once.
3. Some commit has asked it for at least the stripe's first parity, as the row records.

**Cost.** In such a namespace, copies of files that were only copied or moved become stripes too. The format gains `Entry.first_settings`, a parity in the header, and a bit of `Block.asked`. They cover this fault alone, and replace nothing.

**Tests.** `TestTheUpgradeMendsABlockWhoseSecondProtectionWasRaisedBefore`, `TestTheFinishMendsBytesWhoseSecondProtectionTheLastReleaseRaisedAndLeavesTheRest` from the real de1d3e55, and `FIRST_SETTINGS` in the model.

## Still open

A block is still missed if it is a stripe and the copies were raised, if the stripe was first lowered, does not fit or takes more room, or if only one of its files is left.
Each looks just like a block that is owed nothing, so a mend would take room from namespaces that never chose a second protection, or change their kind. Both attempts that did so filled disks.
`TestTheUpgradeMendsABlockWhoseSecondProtectionWasLoweredAndRaisedAgain` checks that the rows are equal. It is expected to fail, as is `TestTheUpgradeMendsAStripeThatWasPutAsCopiesWhichWereRaisedBefore`.
Any later raise of that kind mends the block, and so does another put.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code, and it holds: a test shows that the old rows are equal whichever protection was asked for. So the promises end here, and it is no longer listed as a bug.
The three expected failures are now the tests `TestARaiseMends…`. Each block keeps what it had through the upgrade and while the setting is lowered, and has its parity once that is raised again.
