# A mirrored branch forgot its deletions, for its key

Found by: an independent tester (a model) of the operator's tools, with `mirror-forgets-a-listed-conflict`.

**How it showed.** In a mirror, a branch that deleted a file was merged under a key that had made only its puts. That was `replayed`, and the deletion was dropped. A true repeat was told to use a new key.
And to write a path again did not answer a conflict that the source had listed.

**Cause.** An import summed up only a branch's files. Its deletions, moves and restores count as they were asked for, which no intent shows. Its last conflict did not come either.

**Fix.** The feed of a branch has those fields of its row, and a last step imports them. `branch_sums` covers a branch that is open during a move, and replaces nothing.
A source below level 2 cannot tell them. There each deleted path counts as a plain deletion, so no key takes the branch for one that deletes nothing. A true repeat of a move, or of a folder's deletion, is then refused.

**Cost.** One more entry for each branch.

**Test.** `TestAKeyComparesWhatABranchHadTakenAwayAtTheSource`, `TestAKeyTakesNoBranchOfTheLastReleaseThatDeletesForOneThatDoesNot`, `TestAConflictThatTheSourceListedIsAnsweredInTheMirror`.
