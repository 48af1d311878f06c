# two-disks-from-before-the-finish-lose-a-commit

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two voters went back to images from before `upgrade finish`, while the third was down. They went on without the commits of level 2, and gave their numbers again.

**Cause.** A set of level 1 notes nothing that every voter has, so it did not note the naming of its successor. The images asked it, and passed over the third voter by its rules.

**First fix.** The old set had to note that naming, and the leader first tried whether it could. That brought a stall, `one-death-at-the-finish-stops-every-group`, and left a voter that was away at the finish with only the old set's protection.

**Fix.** Nobody is passed over by a set of level 1 once any disk that is heard has recorded level 2. [The stall's entry](bug-one-death-at-the-finish-stops-every-group.md) has the design and its cost.

**Test.** `TestTwoOldVotersFromBeforeTheFirstStrictSetHearOfItFromTheFormer`.
