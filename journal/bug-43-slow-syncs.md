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

**Queries that have no pages.** A census, repair's count of needs, a survey or a verdict on shards failed for ever if it needed longer than its caller's fixed wait: 10 s, 4 s for repair, and only 2 s for a verdict.
An answer cannot be kept for the next caller, for whom it would be stale. So the wait now follows the work (`meta/patience.go`). If a live replica still has a query when it is given up,
the next of that kind to that namespace may take twice as long. For a client or an operator that goes up to 40 s, and is forgotten after 10 minutes; for upkeep and repair, 30 minutes and a day.
An outage lengthens nothing, since no replica is then at work. A replica that is slow with its verdicts is asked last. And a round of re-coding or compaction, whose minute its surveys could use up, has twice as long as the last one took.
Tests: `TestAQueryThatNeedsLongerThanASearchLastsIsAnsweredAtLast`, `meta/patience_test.go` and `collect/slow_test.go`. They delay answers, and no real slow disk was used.

**Syncs over 3 s.** The leader gave a command up after 6.5 s, while its sender would have waited 10, and the copy that was sent then took as long again. The leader now keeps it for 10.5 s,
so commits are answered while syncs take under 5 s. `TestACommandIsAnsweredIfTwoSyncsFitIntoItsSearch`. After syncs of 13 s the group goes on by itself, and `Settle` says what was applied: `TestADoubtThatSlowSyncsHaveLeftEndsOnceTheyAreQuick`.

**Cost of those two.** The tries that fail are wasted work. Once a kind of query has been slow, a replica that stalls on it is waited for longer. A node's repair looks at one namespace at a time, so a slow count holds up the others'.
A leader that cannot commit holds its proposals 4 s longer. No format or protocol changed.

**What the longer waits broke.** Each of these held up a node's collection or repair, for all its namespaces, where it had taken seconds.

- A replica whose disk had hung, with all its workers in reads, neither answered nor refused, so the wait for it grew to 30 minutes. A host that has stopped now refuses what waits for a worker.
- A search kept its longer wait after every replica had died. It now has it only while one is at work.
- A store waited that long for one slow replica's verdicts, though the others were quick. Each is now asked for 2 s first, and for longer only if too few have answered. Where all are slow, that wastes up to 2 s for each.
- Repair paid for a slow count with a rest 4 times as long, and its work for an outage with one 49 times as long. A step now counts for 4 s at most.

Tests: `meta/hung_patience_test.go`, `collect/slow_judge_test.go` and `TestAStalledCountIsNotPaidForWithALongerRest`. A query that is running as its disk hangs is still waited for, for as long as its kind has needed.

Asking for 2 s first broke one more thing. Where all replicas were slow, each first word left two of them shunned, so a second word that followed had only one to ask, and erased nothing.
A longer wait that is answered now pardons all that ran out of time (`collect/all_slow_test.go`). Garbage still waits while one replica is slow and another, though quick, lags.

**Still open.** A client's or an operator's query that needs over 40 s fails, with an error that says so, since a gateway is to answer within 75 s. `TestAClientsQueryThatNeedsMostOfAMinuteIsAnsweredAtLast` is expected to fail.
And while syncs take over 5 s, a commit may outlast its search and end in `unknown`. That is true, and `Settle` or the same ID ends the doubt once an entry gets through in time.
The census is the only such query whose work grows with a namespace. Pages for it were weighed, and not built: they would be of different moments, so a pack that is moved between two could be missed, and `ok-to-stop` would then say yes wrongly.
A longer wait only moves that bound, and `TestACommandThatIsTooSlowEndsAndDoesNotBlameTheLeader` holds a call to 12 s.

The census reads one row for each layout, and not for each pack. With 100,000 layouts in memory it took 0.13 to 0.17 s in three runs, and [balancing keeps layouts few](411-balancing.md). So it needs 40 s only on a disk that has all but stopped.
Pages would not help there, since the operator's request has its own 75 s. What would is a name for the call, by which a repeat joins the query that is under way. That needs a header, both clients and each of the fleet's questions, and was not built.
