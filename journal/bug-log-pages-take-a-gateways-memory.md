# Pages of the log took a gateway's memory

Found by: an independent tester (a model) of the doors.

**How it showed.** 100 readers of 1,000 long messages took it past 1 GiB.

**Cause.** A page had no bound in bytes, and was 98 MB in JSON.

**Fix.** At level 2 a page ends after 256 KiB. The gateway's peak was then 189 MiB.

**Cost.** More pages where messages are long.

**Test.** `TestALogOfLongMessagesComesWholeInSeveralPages` in `internal/cli`.
