# Bug. Collection crept on a slow log

**How it showed.** `test/promises` failed `collected` four times on a very crowded machine: with no load and no transaction, a namespace kept 0.5 to 2.5 MB more than it needed.
Nothing leaked. The bytes fell at 20 to 60 KB/s, in multiples of one step (5,670, 6,840 or 7,200 bytes: that fits 45 small files of one size), some two to nine steps a second.

**Cause.** With no commits to ride in, collection does one piece in each `Advance`, and the leader has one of those in the log at a time. A piece is an eighth of the usual, about a millisecond.
So the rate was set by the log's round trip: a folder of 3,000 files took about 65 rounds, and holds and transactions that end together let several go at once.
Pieces that free no block (rows that another pin still covers, or a committed transaction's rows) look like pauses; that part is from reading the code.

**Fix.** Once collection has been behind for 2 s of logged time, an `Advance` does up to eight pieces, and stops when it has done the work of one piece of a large commit.

**Test.** `TestCollectionThatStaysBehindOnASlowLogTakesLargerPieces`: with rounds of 200 ms, 15,000 files took 209 entries (42 s), and now take 34 (7 s). With rounds of 1 ms they take 209, as before.

**Cost.** While collection is over 2 s behind, a commit may wait about 10 ms for an `Advance`, and not one or two (not measured). An `Advance` applies differently, so all replicas need this build. No row or message changed.
