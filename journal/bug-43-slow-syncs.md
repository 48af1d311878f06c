# Bug 43. With syncs of 1.7 s no write succeeded

**How it showed.** Two of three disks took 1.7 s for a sync. The group had a leader and committed, but every write failed, and the error blamed a missing leader.

**Cause.** A gateway gave a proposal up after 1.5 s and sent it again, and the copy took as long. The leader itself gave up after 2.5 s, which is less than two such syncs.

**Fix.** A proposal now stays out while the other replicas are asked, as a query does, and the search goes on for up to 10 s while a live replica has it. A leader keeps a command that is in its log for 6.5 s,
unless it loses the lead. If time runs out all the same, the error says that a replica is slow.

**Tests.** In `meta`: `TestCommandsAreAnsweredWhileSyncsAreSlowerThanAnAttempt` and `TestACommandThatIsTooSlowEndsAndDoesNotBlameTheLeader`.

**Cost.** A write to a group whose leader lives and cannot commit ends after 10 s, not 4. No format changed.

**Small commits were still sent twice.** They go in batches, by `Client.Start`, which gave its first call up after 1.5 s: a slow leader was sent 40 batches 80 times, which doubled the work that had made it slow.
That call now stays out too, at the cost of a goroutine for each batch (not measured). `TestBatchesAreSentOnceAndAnsweredWhileSyncsAreSlowerThanAnAttempt`.

**Queries over 10 s.** A page was bounded by the rows that it read, and on a slow disk those took longer than a search lasts. A page of a listing (S3's too), a diff, a log, the lost files or a commit's references
now also ends after 5 s, once it has got past its first entry. So a slow disk gives more and shorter pages. `TestAListingOnASlowDiskComesInPagesThatEachEndInTime` and `TestPagesThatAreOverdueEndEarlyAndStillGetThroughEverything`.

So do a file's places, and the pages of packs that repair, an inventory check and `node rm` read. A replica that is asked only once, and for 4 s, ends its page after 2.
`TestOverduePagesOfPlacesAndPacksEndEarlyAndLeaveNothingOut`.

**Still open.** A query that has no such pages (a census, a survey for re-coding or compaction, a verdict on shards), or a single step of a page, still fails whenever it needs over 10 s, with an error that says so.
Every call is to end in bounded time, so its answer would have to outlive the call, and would be stale for any caller that began later. That was not built.
`TestAQueryThatNeedsLongerThanASearchLastsIsAnsweredAtLast` is expected to fail.
And while syncs take over 3 s, a commit may outlast its search and end in `unknown`. That is true, and `Settle` or the same ID ends the doubt once an entry gets through in time.
A longer wait only moves that bound, and `TestACommandThatIsTooSlowEndsAndDoesNotBlameTheLeader` holds a call to 12 s.
