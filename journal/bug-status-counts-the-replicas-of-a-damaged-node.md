# `status` counts the replicas of a node that damage has stopped

Found by: an independent tester (a model) of the core, on real processes. It is open, and no fix was built.

**How it shows.** One voter is dead, and another restarts with a rotten manifest. The namespace takes no write. `status` has `ROOT_UNAVAILABLE`, but a margin of 0 and only `GROUP_DEGRADED` for it (P45).

**Cause.** [The fix for a failed disk](bug-status-counts-the-replicas-of-a-rotten-folder.md) goes by `meta_failed`, which is false beside damage. `meta_damaged` does not say whether the replicas run on.
The report needs the `meta_stopped` that the roll call has.

**Test.** `TestAGroupHasNoMajorityWithOneVoterDownAndOneStoppedByDamage` is expected to fail. It has the report, and no real damage.
