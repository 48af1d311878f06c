# A keyed job that had gone on after a refusal was not replayed

**Superseded.** From level 3 on, a repeat whose base has expired is [refused at its beginning](338-a-late-repeat-is-refused-at-its-beginning.md). What this entry says of such a repeat is level 2's.

Found by: independent testers (models) of the clients.

**How it showed.** The version that a job began at had expired. It had deleted one file and been refused another, or had done something else on a refusal. Its repeat was `invalid`; de1d3e55 replayed some such jobs.
The repeat of `mv -r` in a transaction was `not_found`.

**Cause.** The repeat begins at the head, where nothing says which writes the first run was refused. So [all were excused](bug-keyed-job-that-deletes-is-not-replayed.md), and the key was compared with all of them or none. A folder was never excused.

**Fix.** A transaction lists the writes that its base made it refuse, and its key keeps the list. The repeat is refused the same writes, as often, even where the head would take them. It is excused the others, copies too.
So the job takes the same path. A folder that is gone is taken from where the first run put its files, in pieces if it is large. Such a repeat never makes a version.
`Refusals`, in the rows of a transaction, its repeat and its key, covers a first run's base that has expired. It replaces the guess, wherever it is known.

A refusal that the transaction's own writes have caused is not listed. Else a job that takes its lock twice would be refused the first time.

A tester (a model) found two faults in the first version. A write's digest had a copy's source version, which the command line takes from the head, so a refused copy was granted to the repeat; that had been replayed before.
And a folder that is taken again has what the job only later put there, such as `_SUCCESS`, so its condition failed. `Intent.retaken` covers that, and such a path is excused once.
Another found that each mend went too far. Only a version's number is now left out, and not a snapshot's name; and a refusal by a file that the job has moved there is listed.
Two copies that differ only in that number are still taken for one, and the repeat may then be refused.

**Cost.** Up to 100 digests of about 13 bytes in a transaction's row, and in its key's. A write that is granted pays nothing, unless it is in a repeat that awaits refusals.

**Test.** `TestARepeatIsRefusedJustWhatItsFirstRunWas`, `TestARepeatThatWasRefusedForItsFirstRunNeverPublishes`, `TestAShellJobThatMovesAFolderIsReplayedPastRetention`.

**Still open.** A first run with over 100 refusals, or from below level 2, has no list, and its repeat is guessed at as before. Keys are kept for ever, so some bound stays.
`TestAJobWithMoreRefusalsThanAKeyListsIsReplayed` expects it.
