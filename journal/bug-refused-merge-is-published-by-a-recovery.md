# A recovery published a merge that had been refused

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** A large merge was answered `conflict`. The replicas were lost within the second, and after `ns recover` the merge made a version by itself.

**Cause.** The backup ended while the branch waited to commit, and the era's first entry left branches as they were.

**Fix.** From level 2 that entry answers the waiting merge, and keeps the branch. Until an upgrade is finished the old rule stands, since replicas must agree.

**Cost.** A merge that was being checked must be asked for again.

**Test.** `TestARecoveryPublishesNoMergeThatWasWaiting`.
