# `status` counted the replicas of a node that damage had stopped

Found by: an independent tester (a model) of the core, on real processes.

**How it showed.** One voter is dead, and another restarts with a rotten manifest. The namespace takes no write. `status` had `ROOT_UNAVAILABLE`, but a margin of 0 and only `GROUP_DEGRADED` for it (P45).

**Cause.** [The fix for a failed disk](bug-status-counts-the-replicas-of-a-rotten-folder.md) goes by `meta_failed`, which was false beside damage. `meta_damaged` does not say whether the replicas run on.

**Fix.** `meta_failed` says that the node runs no replica, for whatever reason. `META_DISK_FAILED`, which asks for a restart, is left out where damage or lack of room is that reason.

**A wrong guess.** It first seemed enough to set it for any failure of the host, and the old test, which had only a report, would have agreed. With real damage the new test still failed:
the node sets its tables aside at once, and then runs with no failure and no replica until it can tell the root. That counts too.

**Test.** `TestAGroupHasNoMajorityWithOneVoterDownAndOneStoppedByDamage`, now with real nodes.
