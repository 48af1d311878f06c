# A full voter was deaf to peers that had restarted

The price of [an earlier fix](bug-09-copy-beside-a-paused-node.md), whose author (a model) noted it.

**How it showed.** On a full file system that copies on write, a voter could not overwrite its record of starts. So it heard no restarted peer, and two voters with room waited for it.

**Cause.** The record's files have 64 KiB each in advance, which is of no use where an overwrite needs new room.

**Fix.** After `ENOSPC` the older file is removed, and made again with the record alone. The other file has the last record meanwhile, as it has during any write.

**Cost.** If the freed room is not given back, the record is in one file until there is room.

**Test.** `TestAVoterOnAFullDiskThatCopiesOnWriteHelpsTheOthersRestartAndRemembersIt`, on a mock. It was not tried on btrfs or ZFS.

## When the freed room is taken

A snapshot or another program may get the freed room. A voter that can write nothing must stay deaf: two such voters would forget a copy's recovery, and could then make a second majority with the original.
`TestAGroupThatRestartsWaitsForAVoterThatHasNoRoomToSaveTheStarts` refuses every change to those files, and now demands that wait.

The write now has [the ballast's](455-ballast.md) room too: `TestAVoterOnAFullDiskThatGivesNothingElseBackSavesTheStartsInItsBallast`. Once that is spent the voter counts as down, as the guarantees say.
