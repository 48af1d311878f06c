# Bug new. Each step of the search of a large folder planned its change again

**How it showed.** Under the race detector, with eight copies on one core, the gateway's `TestAChangeToAnAbsentFolderIsNotFoundInATransaction…` ended in `unknown` 7 of 16 times.
Each is a true answer: one entry took longer than the gateway waits, and the test has no client to ask again.

**Cause.** Each entry of the search planned four pieces of the write, only to find again that it was a job, and then searched four more.

**Fix.** A step searches one piece, and only the first and the last plan. The largest entry has five pieces and not eight.

**Test.** `TestTheSearchOfALargeFolderDoesNotPlanItsChangeAgainAtEachStep`. The seeded test draws entries of both kinds. The gateway's test is unchanged.

**What is left.** A machine that needs 10 s for five pieces, some 50 ms of work, still answers `unknown`. Side by side at eight copies a core, the gateway's test failed 2 of 16 times before and 1 of 16 after, which shows little.
The plan [cannot be made smaller](bug-new-slow-pieces.md), since its size decides what is accepted.

**Cost.** `Entry.short_searches` is new, and an entry without it applies as it did. A long search takes four times as many rounds of the log, for less work in all.
