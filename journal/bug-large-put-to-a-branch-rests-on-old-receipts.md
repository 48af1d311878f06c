# A large put to a branch was proposed on old receipts

Found at ffca9222 by an independent tester (a model) of the core.

**How it showed.** A put of over 1,000 packs takes two entries. Its gateway was paused between them, and its first block lost all its disks. It was then acknowledged, and replaced a sound file (P3, P104).

**Cause.** The packs that went ahead were taken out of the piece, and so out of its evidence. A transaction's commit asks about everything again, but a write to a branch is final.

**Fix.** The publish keeps those packs, and the time of their stores' answers, for the evidence of its last entry. An entry that only sends packs ahead promises nothing, and needs none.

**Cost.** Such a put asks about all its packs once more, if those answers are over 0.1 s old.

**Test.** `TestAPutToABranchRestsOnThePacksThatWentAheadToo`.
