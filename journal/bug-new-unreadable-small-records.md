# New bug. One bad sector in `formats` or `identity` kept a node from starting

**How it showed.** With reads of either file failing with EIO, a sound folder of this build's was refused at every start. For `identity` the advice was to move the whole folder aside, though the spare was sound.

**Cause.** Only a missing record, or one that failed its checksum, counted as damaged.

**Fix.** An unreadable `formats` is written anew, like a rotten one. An unreadable `identity` is mended from a sound spare. Without one the node still refuses: the disk may only be failing for a while, and a new incarnation would cost its data.

**Test.** `TestABadSectorInARecordThatCanBeWrittenAnewCostsNoNode`.

**Cost.** None in speed or format. A later build's folder whose `formats` is unreadable is not known as such by that file, as was so for a rotten one.
