# Bug. The root waited for ever for a node that came back as it was before it joined

**How it showed.** Simulation seed 800770. A voter of the root came back with an image that was taken while it was waiting to join, and two others restarted.
Their replicas waited for it, and it waited for the root to admit it. The root never answered again.

**Cause.** A root that waits does without a voter if a disk at its address asks to join under its name, but it also demanded that this disk have another ID.
A disk chooses its ID before it joins, so the image had the voter's own, and none of its replicas. A lone voter that waits for the second node of its cluster (bug 7) was stuck in the same way.

**Fix.** The ID is no longer compared (`findVacated`). A disk that is no member holds no replica, whatever its ID, so this is the rule for an empty disk.
Once the root answers, the image is admitted as what it was, is found behind by its watchers, and joins as a new incarnation.

**Test.** `TestARootThatWaitsNeedsNoOperatorThoughANodeComesBackAsItWasBeforeItJoined`, with two nodes and with three. Without the fix no commit succeeds. The seed passes, and is the same run up to the wait.

**Cost.** None.
