# Bug. `varve lost` left out a branch's own files

**How it showed.** A branch's own file had lost all its copies. `ListLost` left it out, so `varve lost` would say "nothing is lost" beside `PACKS_LOST` (P45, P91). The limits admitted it.

**Cause.** The listing went through living and dead files. A branch's are intents.

**Fix.** It goes through the intents of open branches last, and names the branch. `sync` to a branch sends such a file again, as it does at the head.
A transaction's files stay out, since a mere reader may ask. Its commit is refused if one is lost.

**Test.** `TestABranchsOwnFilesAreListedWhenLostAndHeal` in `internal/metadata/namespace`, and `TestALostFileOfABranchIsListedAndHealsThroughSync` in `test/healing`.

**Attacked.** `sync` to a branch called a lost file of its base unchanged, if the head no longer had it. It now knows a lost file by its path and the version that wrote it (`TestALostFileOfABranchsBaseHealsThroughSync`).

**Cost.** One more page, and a pass over all intents, while some pack is short of a shard. A new field, `LostFile.branch`. No entry applies differently.

Knowing a lost file by its version held, by reading: the listing and `lost` give the same number, which is 0 for a branch's own file.
