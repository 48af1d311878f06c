# `status` offered to remove a group's majority

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** With two voters dead and the third restarted, one problem said "Wipe and remove none". The next offered an empty disk, or `node rm`, for both.

**Cause.** `GROUP_WAITING` gave that advice for every node that a replica waits for.

**Fix.** It gives none for nodes that are waited for and hold half of some group's voters or more, even if it is another group that waits.

**Test.** `TestNobodyIsToldToWipeOrRemoveTheMajorityThatAGroupWaitsFor`.

**Cost.** None.
