# Bug 36. Creating a namespace with a deleted one's ID succeeded, and made nothing

**Cause.** The root took it for a repetition of the first creation.

**Fix.** It is a conflict. A client whose first attempt is in doubt reports that as `unknown`. Only the entry's result changes, and no row.

**Test.** `TestANamespaceIsNotCreatedWithTheIDOfADeletedOne`. `TestANameIsFreeAgainAfterDeletionUnlessItIsRetired` expected the success, and now expects the conflict.

**`Content-Encoding`.** A native PUT had come to refuse it, in `describePut`, and S3 stores it. A publish and the methods still dropped it, as did a PUT if it was on a second line. They refuse it now
(`TestTheNativeDoorRefusesConditionsThatItWouldDrop`).

**Cost.** None.
