# An image of a cluster's first node grew into a second cluster

Found by: a reader (a model) of the journal.

**How it showed.** In a test: the image, cut off from the true cluster, admitted two empty nodes and served without an acknowledged commit.

**Cause.** A lone voter that had restarted admitted nodes if its `--join` addresses showed no other cluster. An empty disk shows none, whatever was there before.

**Fix.** The founder's identity records the blank disks that it saw at `init`. After a restart it counts only those, and members that it knows: any of them would have heard of a cluster that grew. The field covers a founder's old image beside emptied disks.

**Other ways, and wrong guesses.** To admit nobody after a restart would need an operator for a crash just after `init`. Nothing can tell the image from a lone node that has restarted and is given new machines, so that is refused too.

**Cost.** A lone node that has restarted takes new machines only with `--single-voter`, which is how the manual has it grow.

**Test.** `TestAnImageOfALoneNodeDoesNotGrowIntoASecondCluster`, `TestAFounderThatRestartsBeforeAnyHasJoinedAdmitsTheDisksThatWereWaiting`.
