# two-faulty-disks-of-three-machines

**Found by** a reader (a model) of the limits, at de1d3e55. It stays open. The same with `node rm` in the place of an emptied disk [now needs `--force`](bug-root-passed-over-a-member.md).

**How it shows.** A and B commit while C is away. A's disk is emptied, and B's goes back to an image. B and C go on without the commit.

**Why no rule mends it.** Three machines must commit without one, so a commit can lie on two disks. When both are faulty, every disk holds just what it would if C had been away, nothing had been committed, B had restarted, and A had lost its disk.
That is the loss of one replica, after which the first promise has the newest version read. Whatever the group does, it does in both cases.
To ask for `--force` there would put the same loss behind a flag that every such restart needs.
With `node rm` the operator's word takes the place of A's empty disk. It says that A is gone, which is true in both cases, so it cannot tell them apart.

On four or more machines [strict sets](bug-old-voter-old-notary.md) mend both.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds: nothing on the three disks tells this from one lost disk. So the promises end here, and it is no longer listed as a bug.
`TestAGroupWithNoNotariesLosesOnlyWhatAnEmptiedDiskAndAnUnseenRollbackAloneHad` replaces the expected failure. The group goes on with all that any disk still has.
