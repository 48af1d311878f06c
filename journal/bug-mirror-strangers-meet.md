# Bug. Some mirrors keep their version numbers apart only by chance

**Found by** the author of [entry 293](293-what-a-mirror-must-be-told.md).

**How it showed.** By reading. A mirror that got no place went on at a random one.

**Cause.** A source gives no place to a caller without an access key, and an earlier release gives none at all.

**Fix.** The first is now refused.

**Cost.** To mirror a public namespace takes a key that may read it.

**Test.** `TestAMirrorOfASourceThatDeniesItAPlaceIsRefused`.

**Still open.** Two mirrors of an earlier release share no party that could choose for both, so only chance parts them, and to refuse them would end the only upgrade from format 1.
A mirror's mirror is not told of its source's siblings. To split each range among the mirrors would part them, but a busy one would then stop for good within days ([entry 293](293-what-a-mirror-must-be-told.md#version-numbers)).
Any sound design must bound something: mirrors that hear nothing of each other can each be asked for any number of versions and of further mirrors, and there are only 2^53 numbers.
To pass a source's given places on would spare only the older siblings. To give a mirror's mirror its source's place, in a block of eras that the source then never enters, would be sound, but bounds recoveries, and so changes rule 11 and its models. Neither was built.
`TestAMirrorsMirrorKeepsApartFromTheOtherMirrorsOfTheFirstSource` expects it.
