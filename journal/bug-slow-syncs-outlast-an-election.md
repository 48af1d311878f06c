# slow-syncs-outlast-an-election

**Found by** an independent tester (a model) of the core.

**How it showed.** On nine machines whose syncs took 1 s, a dead leader's namespaces took no commit for 46 to 57 s. de1d3e55 took 21 to 28 s.

**Cause.** A candidate allowed for its voters' syncs, and not for its note. It stood again, or a voter did, while the note was being synced, and the next term's note queued behind it.

**Fix.** A candidate that has its majority waits for notaries that have not failed, for up to 10 s, and grants no pre-vote meanwhile. A voter waits four times as long as its vote took to sync. Only time depends on this.

| voters, with syncs of 1 s | before | after |
| --- | --- | --- |
| 3 | 3 or 4 terms, 11 to 14 s | 1 term, 4 s |
| 5 | 3 or 4 terms, 9 to 13 s | 1 or 2 terms, 4 to 6 s |

**Test.** `TestAnElectionWhoseNotariesSyncSlowlyWastesNoTerm`.

**Cost.** A candidate whose notaries are paused can keep a voter that needs none waiting for 10 s, once.
