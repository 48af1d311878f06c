# `status` said that a group which could not commit needed nothing

Found by: a reader (a model) of the journal.

**How it showed.** A follower was dead, and the notaries answered but could not save. Until the next commit failed, `status` had only `GROUP_DEGRADED`, whose remedy is to do nothing (P45).

**Cause.** An idle group has not noticed whom it lacks, so each replica works that out when `status` asks. It counted only those that are away.

**Fix.** It has the notaries of groups that lack somebody try a save, as `ok-to-stop` does. Those whose disks refuse within half a second count as missing.

**Cost.** While a node is down, each `status` costs those notaries a sync for each meta node that asks. With no node down nothing is tried, so notaries that cannot save show only at the next commit.

**Test.** `TestStatusSaysThatAnIdleGroupWaitsBesideADeadFollowerAndNotariesThatCannotSave`.
