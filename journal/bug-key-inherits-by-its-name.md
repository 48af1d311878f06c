# A key inherits from an earlier one of its name

This bug is open.

**How it showed.** By review. A folder's key is given the name of one that has expired or been revoked. Its log then has that one's messages, for the commits that changed its folder. It can also commit
a transaction which that one left open, and so publish what was staged in another folder. It can neither read nor change those files.

**Cause.** A commit records its key's name, and a transaction bears the name in its author. `entriesFor` and `isOwn` have nothing else to go by.

**Why it is not fixed.** A key's record does not say when it was made. The fix is to record the access key itself in commits and transactions, or its birth in the map, and either is a new stored field.

**Test.** `TestAKeyInheritsNothingFromAnEarlierOneOfItsName`, which is expected to fail.
