# zone-lost-after-a-move

**Found by** the developer who enumerated the moves of [journal 167](167-notaries-while-a-replica-moves.md).

**How it showed.** Between the end of a move and the next naming, one zone's loss stopped a group that had its majority.

**Cause.** A plain set was chosen for certain voters, and did not suit the next.

**Fix.** A [strict set](bug-old-voter-old-notary.md) is chosen to outlast each zone that leaves three machines, whichever of its members vote.

**Test.** `TestNoLostZoneLeavesAGroupTooFewNotariesDuringOrAfterAMove`.

**Cost.** None beyond that of strict sets.
