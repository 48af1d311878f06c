# newer-disks-back-and-no-service

**Found by** a test of two old voters, which failed now and then.

**How it showed.** Two voters ran on images, and the group rightly waited. With their newer disks back, it still did not serve.

**Cause.** The images were too recent for their watchers to tell, and so had raised the counters. It was then the newer disks that seemed old. The root admitted one of them anew, or neither, and never both, since the group needed one.
Such a disk went on as it was only if the notaries knew of commits that the other voters lacked, and the third voter had them all.

**Fix.** It also goes on if its group of three has no other way to a majority: a second disk is lost or seems old too, and the third voter answers. Those are the two faults that notaries bear, and the replica recovers like any other.
My first form knew only of a second disk that was lost, and failed five runs of six. A second that is merely empty does not count, since its volume may only be unmounted.
A node's answer to a greeting now says that its disk seems old. That covers two which wait for each other, and replaces an operator's recovery.

**The root.** A second tester showed that a root of three voters, as on four machines, still stayed stopped. The sponsor read the root before it judged the disk, and that root could not answer.
It now judges by its own map then, and for the root alone. That map may be old, but a disk that goes on as it was changes no map, and is refused by its peers if it has been replaced.
The root presumes no set, so its third voter must say that it has a strict one. That new flag covers two disks from before the root's first naming, and replaces nothing.

**Tests.** `TestTwoOldVotersLoseNoCommitThatAllThreeTook`, which showed it in ten runs of ten on busy cores, and `TestARootOfThreeGoesOnThoughTwoOfItsDisksSeemOld`.

**Cost.** Below level 2 or four machines nothing changes. Elsewhere the counter no longer stops two old disks beside a third that is old and not found out, which is one fault more than is promised.
