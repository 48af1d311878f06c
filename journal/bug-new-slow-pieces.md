# Bug new. A large commit on a starved machine was answered `unknown`, and its repeats made it slower

**How it showed.** Under the race detector, at a load of 300 on 32 cores, a copy of 21,000 files that was repeated under one idempotency key
got `unknown` and "the group is far behind its log" for five minutes. So did the commit of a transaction that had moved 4,000, for longer than its client waits.

**Causes.** No entry did more than its 4,000 rows' work. But:

1. The check of a commit opened a Pebble iterator for each new path, to look for a deletion. Once the rows had been written back, that opened a table for each, and so did each lookup.
   With the race detector Pebble takes a stack trace at each opening, under a lock of the whole process. A piece went from 60 ms to 600 ms before any crowd,
   and nearly half of the test's processor time was stack traces. Without the detector this costs little.
2. A piece was as large however long the last had taken. One that takes over 2.5 s has the leader refuse all proposals, also those that only ask how the commit is going.
   Rows that must be read from a busy disk can do the same. The client then gives up on a commit that is getting on.
3. Each repeat was a spill of its own, and their jobs took turns. So ten attempts made the first ten times as slow, and the other nine went on to the end of their jobs after it had its version.

A new leader or a `Vouch` repeats none of the log's work. The check does begin again when a shard is first reported lost, as it must; the test has that happen once.

**Fixes.**

1. A reader keeps the iterator of its last `Last`, and with it the open tables. It counts the same work.
   With the race detector, and only then, a batch also keeps one for its lookups, as a view does. Stack traces fell from 40 s of the test to 0.4 s.
2. A replica times its pieces. After one of over 0.5 s, the entries that it stamps ask for smaller ones (`Entry.halvings`), down to a sixteenth. Each quick one doubles the next.
3. A spill that repeats a waiting one does nothing until that has its answer (`namespace/repeats.go`), and a spill that is decided by its key is spared the rest of its jobs.

**Tests.** `TestRepeatsOfALargeCommitAddNoWorkToIt`, `TestARepeatTakesThePlaceOfAnAttemptThatFails` and `TestPiecesAreAsSmallAsTheirEntriesAsk` in `namespace`, and
`TestASlowPieceMakesTheNextSmallUntilTheyAreQuickAgain` in `meta`. The first fix changes no answer, and the model of `tables` covers it; `TestLastOpensOneIteratorHoweverOftenItIsCalled` fails without it. The two tests that failed are unchanged.
Beside 48 busy loops on 8 cores they failed or stalled as above, the copy with format 2.10's code too. Now they pass there, the copy in 105 s and with no repeat.

**Cost.** `Entry.halvings` is new, and an entry without it applies as it did. The third fix hangs on `ask_again`, which format 2.10 lacks. A slow namespace takes more rounds of its log for the same work.
The first slow piece is still a whole one, and an entry that carries a client's own changes is not made smaller.

**Attacked: it held.** 91,583 entries that format 2.10's seeded test made give the same results and rows. 1,500 seeds of that test pass with halvings drawn at random, as do 1,500 random runs of repeats among aborts, refusals,
restarts and other content under the same key (`TestRepeatsApplyOnceAndAllGetAnswersWhateverBefallsThem` keeps 40). Two gaps in the tests are closed by `TestALongBatchReadsRightWhileItsRowsAreWrittenBack`:
no batch of the model used its iterator twice, and the race detector never saw a batch's usual lookup. Planning stale paths again still takes at least a whole piece, whatever the entry asks.
