# A test that asked the root to outlive two of its three disks

`TestTwoImagesFromTheSameBackupOfFourNodesInThreeZonesLoseNoCommit/bca` failed in CI: after the cut had healed, no commit succeeded in 30 s.

## The cause

The test restores old images on a voter of the namespace and on its notary. In the order `bca` both can be voters of the root, which has three.
When the cut heals, the node that ran on knows later counters of both, and each may be found out and join again as an empty disk.
If the root admits the voter before the other is found out, the namespace goes on. If not, the root has lost its majority, and stops as documented.
The namespace then never hears that its voter's disk is gone. Nothing was lost or wrong, but the test had counted on winning that race.

It lost 3 of about 24 runs under the race detector on a machine that had just become busy, and then none of 48, and 2 of 128. So a few quiet passes say little about such a test.

## The change

Two old disks of three are beyond the faults that count, where Varve promises a way back and no more. The test now takes that way: only if both nodes vote in the root,
both were found out, and the namespace does not answer, it runs `root recover --force`. Every check is as before, among them that the next commit gets the next version.
Both of the 128 runs that lost the race passed so.

To let a namespace take a node's own word that its disk is gone, as the root does, was not tried. It would change a rule of consensus for a cluster that needs an operator anyway.
