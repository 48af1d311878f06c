# Bug. Three rarer waits for a voter that is back empty

A replica in recovery waits for every voter that is not known to have lost its disk. In three cases the disk was lost, and that did not become known.

**The empty node names no other in `--join`: fixed.** One that named only itself already joined through a member that called it. One with no `--join` at all, as a founder often has, did not, and its namespaces waited for it.
It now does the same, if the caller's cluster knows its name. It could do nothing else anyway, since such a call makes it refuse `init`. `TestAnEmptyNodeThatNamesNoOtherToJoinIsNotWaitedFor` gets no commit without the fix. It costs nothing.

**The root is down: open.** A namespace goes by the root's admission of the new disk. We let it go by the empty disk's greeting, as the root does, and that ended the wait. We took it back.
The admission is a new entry of the root, so a replica that sees it has a map which names all its fellows, and has been in touch with the cluster. Without it, an old image that is cut off with an unmounted disk and a stale or removed voter
would [go on without their commits](bug-new-emptied-beside-rolled-back.md), where today it waits until its watchers find it out. The root has to take that risk, and a namespace does not. The wait ends when the root is back.
`TestANamespaceWaitsForAnEmptyVoterWhileTheRootIsDown` shows it as an expected failure.

**The empty disk has a new address, and the root waits: open.** A disk at the voter's own address shows that the voter is not there. One that asks for its name from elsewhere may be a second machine that was given the name by mistake,
while the voter is cut off with the newest commits. To believe it would let one rollback lose them (P94). `status` names the wait, and `node rm` or the old address ends it.
`TestTheRootWaitsForAVoterThatIsBackEmptyAtANewAddress` shows it as an expected failure.
We tried it: a root's voter whose address was silent counted as lost once a blank disk had asked for its name. That ended the wait, and lost an acknowledged commit with one rollback and no lost disk
(`TestASecondMachineWithAnAbsentVotersNameLetsNoRollbackLoseACommit`). The other two voters see the same in both cases, so we took it back.
