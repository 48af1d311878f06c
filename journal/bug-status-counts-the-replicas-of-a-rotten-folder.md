# `status` counted the replicas of a node whose disk had failed

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** One of four machines started with a rotten `meta` folder, and then another voter was killed. All writes stopped, and `status` had only `GROUP_DEGRADED`, whose remedy is to do nothing (P45).

**Cause.** A replica counted unless its node was away, or the map had it as lost. A root with no majority marks nothing.

**Fix.** One whose node reports `META_DISK_FAILED` does not count either, for the margin or the majority.

**Test.** `TestAGroupHasNoMajorityWithOneVoterDownAndOneOnAFailedDisk`.
