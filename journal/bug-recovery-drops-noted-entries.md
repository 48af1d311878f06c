# A recovery dropped an acknowledged entry that its survivor had

Found by: a reader (a model) of the code.

**How it showed.** In a test: a follower took an entry without hearing that it was committed, won an election, and restarted. Its heir lacked the entry, though the notaries had noted it.

**Cause.** `weighTail` compared the note's term with that of the log's last entry, which was the new leader's empty one.

**Fix.** It keeps the log up to its last entry of the note's term that the note covers. By Raft's matching of logs those are the entries that were noted, so the rule `NOTED_TAIL` of `model/era.pml` is unchanged. That model's survivor has one term only, and so could not show the mistake.

**Cost.** None.

**Test.** `TestARestartedSurvivorKeepsWhatWasNotedThoughItsLogEndsInALaterTerm`.
