# empty-and-moved

**Found** with two other waits, which [this entry](bug-new-rarer-waits.md) describes with a fix that lost a commit. It stays open.

**How it shows.** Three machines restart, and the voter A returns empty at a new address. B and C are sound, and wait for `node rm`, or for the old address.

**Why no rule mends it.** A and B must commit while C is down (P36), and no other disk has that commit. Let B then return on an image, A be cut off, and a second machine be started under A's name by mistake.
B, C and that machine hold and hear just what they do above: an empty disk has nothing by which to prove that it once was A. If they go on, one old disk has lost a commit that A still has (P94).

On four to six machines a third disk has the commit, so it takes two old disks, which must lose nothing either. Where the root's notaries bear a silent node, A is passed over like any other.

**Tests.** `TestTheRootWaitsForAVoterThatIsBackEmptyAtANewAddress` is expected to fail. `TestASecondMachineWithAnAbsentVotersNameLetsNoRollbackLoseACommit` stages the other history.

## Verdict: a chosen wait

A checker (a model) who had not written this read it against the test. The wait is the price of losing nothing, so it is now in the guarantees, and no longer listed as a bug.
The first test now wants `unavailable` throughout the wait, the machine's name in `status`, and then the next commit at the next number.
