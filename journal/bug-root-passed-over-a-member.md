# On three machines, `node rm` could lose commits without a word

Found by: a reader (a model) of the limits, at de1d3e55.

**How it showed.** A and B commit while C is away. B comes back on an old disk, and A does not come back. The groups wait for A, and `status` suggests `varve node rm`.
That needed no `--force`, and B and C went on without the commit.

**Cause.** On four or more machines the notaries say whether the voters that are left have everything. On three, [nothing can](bug-two-faulty-disks-of-three-machines.md).
That was taken as a reason to ask nothing. But unlike an emptied disk, a removal has an operator who can be told, and who may still have A's disk.

**Fix.** Under four machines, removing a voter that a group waits for needs `--force`, and the refusal and the forced removal's note say what is at stake (`mayBeBehind`).
So does removing a voter of a root that does not answer, since the removal would tell it to do without that voter, even if it has not yet said that it waits.
A group that runs without the node needs no force. The operator of the fault tests forces such a removal only for a node that was destroyed, and what it then checks is unchanged.

**Cost.** A cluster of three that restarts while one machine is gone for good needs `--force` to remove it.

**Test.** `TestOnThreeMachinesAVoterThatIsWaitedForIsRemovedOnlyByForce`.
