# A notary whose files read as zeros answered as if it had noted nothing

Found by: an independent tester (a model) of [the fix for damaged notes](bug-old-voter-damaged-notes.md).

**How it showed.** As in that entry, but the first sector of both files was zeroed. An acknowledged commit vanished, and its number was given again (P1, P94).

**Cause.** A header of zeros was taken for room that had never been used, which is how the last release leaves the files until the first note. That fix had known of it, and left it.

**Fix.** This build writes a record at each start. So once the cluster is at level 2, a node that has run before and finds no record has lost its notes.

**Cost.** None. Until an upgrade is finished, zeros in both files are still believed.

**Test.** `TestOneHarmedFileCostsANotaryNothingAndWithTwoItSaysThatItCannotTell` in `internal/metadata/consensus`.
