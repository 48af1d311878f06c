# Bug 52. A slow learner was neither promoted nor replaced

**How it showed.** In simulation seed 501591 a dead voter's successor fell on a slow disk. It never kept pace, and its group stayed one loss from losing its majority, beside a free and sound node.

**Cause.** The leader gave up only a learner that took nothing in, and this one always took something.

**Fix.** Patience is renewed only by a snapshot on its way, or by coming nearer to the commit index than ever since (`noteIntake` in `consensus/newcomers.go`). A learner with much to catch up
does that all the time. One that cannot keep pace soon stops, and three `--down-after` later it is given up and its node passed over for a while.

**Test.** `TestAGroupWhoseLearnerCannotKeepPaceStillGetsItsThirdVoter`.

**Cost.** Where the slow node is the only one free, it is tried again with a new snapshot after each pause, where it used to be promoted in the first lull.
