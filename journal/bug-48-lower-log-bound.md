# Bug 48. After a restart with a smaller `--max-log-bytes` no write succeeded

**Cause.** The log's newest segment, made for the old limit, was by itself over the new one. So no entry was taken, the segment never filled, and only a full one was ever retired.

**Fix.** The reclaimer ends such a segment, and then retires it like any other.

**Test.** `TestARestartWithALimitBelowTheOldSegmentsSizeStillTakesEntries`, and `TestRestartsWithALowerLimitTakeEntriesHoweverFullTheOldLogWas` with a crash and a follower that is behind.

**Cost.** None. No format changed.
