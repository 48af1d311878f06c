# Bug. A mirror's log lacked a deletion

**Found by** the author of [entry 293](293-what-a-mirror-must-be-told.md).

**How it showed.** The mirror's oldest version had deleted a file, and `log` of that path was empty.

**Cause.** That version's deletions were asked for at the very end, by when the source had expired it. An earlier release never tells them.

**Fix.** They are asked for right after the skip. If some are untold all the same, the mirror has fewer changes of that version than its entry counts.
Then the log of a path that may be among them ends with that version, as `perhaps deleted`. That needs no new row, so it holds for older mirrors too, from level 2 on.

**Cost.** Such a log counts up to 150,000 changes of the oldest version. If that has more, it says `perhaps deleted` though all may be known.

**Test.** `TestAMirrorsLogHasADeletionThatItsSourceExpiresBeforeTheEnd` and `TestAMirrorsLogSaysSoIfItMayLackADeletion`.
