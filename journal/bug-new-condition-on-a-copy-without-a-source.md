# Bug. A large copy fails a condition that always held

**How it showed.** `cp -r d/ c/ --if-absent` of a large folder is under way, and another commit moves `d/1` to `c/1`. The copy ended in `conflict`. As a small commit it would have succeeded before
that move, when `c/1` was absent, and after it, when there was nothing to copy there. That breaks P21. The model excused any conflict once a path under a condition had changed.

**The cause.** A spill judged the condition of an intent without asking whether the intent's source was still there.

**The fix.** If the condition of a copy is false, its source becomes stale (`doubtCopy`). Planning it again judges source and condition at one version.

**The test.** `TestALargeCopysConditionFailsOnlyWhileTheCopyHasASource` makes the move at each moment in turn, and failed without the fix. The model now grants such a spill only the errors that one commit would have had at some version of its life.

**What is no bug.** A path that is created and deleted again while the commit runs may still fail it. The condition was then false at a moment within the call, which is when the refusal takes effect.

**The cost.** A true conflict takes one more entry. `Begin.exact_conditions` is new, and a spill that began without it applies as it did.
