# A small cluster could lose an acknowledged change of keys with its root

Found by: a reader (a model) of the journal.

**How it showed.** It was not seen in a run. Under nine nodes, a change was acknowledged once the root's majority had it.

**Cause.** Too few nodes lie outside the root to insist on one.

**Fix.** Such a cluster waits until every node that answers has synced the map. A root of five has each change on three disks anyway. Beside a root of three, a third disk is now insisted on, wherever the loss of one machine leaves three nodes, and below level 2 that of one zone. One that is full counts, so that `ns rm` works.

**Left open at first, with a proof** that [the last section](#three-machines) takes back. On three machines one loss leaves two disks, and the cluster must go on (P36). If both are then destroyed, what is left is the same whether or not they made a change. The report of `root recover` says that one may be lost.
Below level 2 the same goes for four machines in three zones, which must go on without their zone of two. From level 2 on they stop then, so a third disk is insisted on.

**Other ways, and wrong guesses.** To insist on one node outside the root, unless all are marked down, was built. A change then failed after 15 s whenever that node had just died, and once it was marked the hole was the same. To insist always would let one dead node stop every revocation in a cluster of four or six.

**Cost.** A sync on every node for each change of names or keys, and up to 0.4 s beside a silent one.

**Test.** `TestInASmallClusterAChangeOfNamesIsOnEveryDiskWhenItIsAcknowledged`, `TestOnFourMachinesAChangeOfNamesIsNotAcknowledgedWhileOnlyTwoDisksHaveIt`.

## Three machines

The proof above assumed that a change of names must go on without a machine. Only commits must, and to lose nothing comes first: a revoked access key could come back.

**Fix.** From three machines on, the change is acknowledged only once three disks have it (`needsThirdDisk`). While it waits it also asks the nodes that are marked down, since one may be back.
Where too few nodes answer at all it waits 3 s and not 15, since a revocation deposits twice, and must tell its caller in time for whom it is pending.

**Cost.** With one of three machines away, creating or deleting a namespace or an access key takes effect, and is answered `unknown`. Asking again succeeds once the machine is back or removed.
So after a recovery from one machine of three, the other two must be removed or replaced before such a change, or a mirror's finish, succeeds. One test's operator had not done that.

**Tests.** `TestInAClusterOfThreeAnAcknowledgedChangeOutlastsTheRootsMajority`, `TestAThirdDiskIsNeededFromThreeMachinesOn`.
