# A restarted keeper confirmed a record whose write had failed

Found by: an independent tester (a model) of suspected losses.

**How it showed.** One write failed with EIO, and the node restarted. After a later power cut the backup had a gap, and an unforced recovery lost an acknowledged snapshot.

**Cause.** The keeper synced inherited files and then trusted them. Linux keeps a page whose writing failed as clean, and reports the error once.

**Fix.** It writes the end of each inherited file again. One that cannot be written serves a recovery, but is not confirmed to a leader. Every record of a base is now synced before its file is closed. A start also syncs the node's directory, since it vouches for the map and the level that it finds there. Those records are synced before they are renamed, so their bytes need no rewriting.

**Other ways, and wrong guesses.** To fail the whole backup if the rewrite fails would deny a recovery a disk that is only read-only.

**Cost.** A sync for each 256 KiB of a base, where it was 8 MiB. Up to 8 MiB is rewritten for each namespace after a start. Not measured.

**Test.** `TestWhatAKeeperConfirmsAfterAFailedSyncAndARestartIsOnItsDisk`, `TestAnInheritedFileThatCannotBeWrittenServesOnlyARecovery`.
