# `status` offered to remove a group's majority

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** With two voters dead and the third restarted, one problem said "Wipe and remove none". The next offered an empty disk, or `node rm`, for both.

**Cause.** `GROUP_WAITING` gave that advice for every node that a replica waits for.

**Fix.** It gives none for a group that waits for half of its voters or more. Their removal would not end that wait.

**Test.** `TestNobodyIsToldToWipeOrRemoveTheMajorityThatAGroupWaitsFor`.

**Cost.** None.
