# Rot in a backup passed for its end

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** One byte rotted in the middle of a run, and the keeper restarted. An unforced recovery lost a snapshot that lay in the sound records behind it.

**Cause.** The first bad record was taken for a torn write.

**Fix.** A start searches the rest of each file for sound records, and counts runs beyond a gap. The keeper says that it had those, so a recovery needs `--force` unless another has as much. Rot in the very last record still looks like a torn write.

**Cost.** A keeper that restarted while it was getting its first base counts as having had the entries beside that.

**Test.** `TestAKeeperThatStartsOnABackupWithAGapSaysThatItHadMore`.
