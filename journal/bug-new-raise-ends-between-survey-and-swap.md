# Bug. A store that was written off during a pass ended a raise of protection early

**How it showed.** A survey found a block with two copies, and a stripe was written for it. A store was written off before the swap, so that the stripe would no longer survive a zone, and the swap left the block where it was.
The pass took that for success, and ended the raise.

Compaction could do the same. While stores were written off it could move a weak block to where the pass had been, and the log did not see the block as weak.

**Cause.** [The earlier fix](bug-new-raise-ends-beside-written-off-stores.md) looked only at the packs that a survey came upon, as the stores were at that moment.

**Fix.** A swap's result says if it has held a block back, and the pass then does not go on. A pass [does not end the raise](bug-new-raise-ends-early.md) if one of its surveys finds that zones hold a stored scheme back, wherever such packs lie.
For what happens between its surveys, a pass during which stores have come or gone is followed by another.

**Tests.** `TestARaiseOutlastsAStoreThatIsWrittenOffBetweenItsSurveyAndItsSwap` and `TestAPassDoesNotEndARaiseIfAStoreWasWrittenOffAndCameBackBetweenItsPages` in `internal/upkeep/collect`, and `TestARaiseWaitsAlsoForAWeakPackThatLiesBehindThePass` in `internal/metadata/namespace`. Without the fix the raise can end in each.

**Cost.** A raise ends only with a pass during which none of the namespace's stores comes or goes. Protocol: `Result.held_back` and `Weak.trouble_index`, which are not stored. Every entry writes the rows that it did.
