# A key inherits from an earlier one of its name

**How it showed.** By review. A folder's key is given the name of one that has expired or been revoked. Its log then has that one's messages, for the commits that changed its folder. It can also commit
a transaction which that one left open, and so publish what was staged in another folder. It can neither read nor change those files.

**Cause.** A commit records its key's name, and a transaction bears the name in its author. `entriesFor` and `isOwn` have nothing else to go by.

**Fix.** A limited key's commit records 8 bytes of a hash of its access key, which is never given twice, and its transactions bear the same in their author.
The key's birth in the map would have needed no field in the log, but would compare two clocks, and take a mirrored commit of another cluster's key for its own.

**What still goes by the name.** Idempotency keys do, or a job would commit twice when its key is renewed. So do readers' holds, as at level 2, which show only a version's number.

**Test.** `TestAKeyInheritsNothingFromAnEarlierOneOfItsName`.

**Cost.** 10 bytes in each commit of a limited key, and none in any other.
