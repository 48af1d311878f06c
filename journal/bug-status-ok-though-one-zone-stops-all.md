# `status` said `ok`, though one zone's loss would stop every group

**Found by** an independent tester (a model) of strict sets, at 7e752b31.

**How it showed.** Four machines in three zones had no problem listed. The zone of two was lost, and every group stopped, each with its majority.

**Cause.** `TOO_FEW_ZONES` counted voters, and from level 2 a commit also needs three holders.

**Fix.** It names the root and every namespace if the cluster has four machines or more, and some zone leaves only two. Every other cluster chooses a set that runs without any one zone.

**Test.** `TestStatusWarnsFourMachinesOfTheirZoneOfTwo`, and `TestAZoneThatLeavesTwoMachinesIsToldWhereACommitNeedsThree` for other shapes.

**Cost.** Such a cluster's health is `warn` until it has a fifth machine elsewhere.
