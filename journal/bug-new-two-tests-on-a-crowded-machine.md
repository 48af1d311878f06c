# Bug. Two tests that failed on a crowded machine

Both showed once in `make test` at a load average of about 400. Neither is a fault test, and neither assertion has changed.

- **`TestAShardThatWasPassedOverGoesWithNoQuestion…`** never saw its stray shard erased. The test gave it the send number 3. A write that goes round a store which lags by 10 ms
  gives that number to a substitute, which the pack then names, and which is rightly kept. The stray now has the last number. The cause is by reading: 288 more runs did not fail.
- **`TestACommitOfManyPagesIsHeldUpOnlyByALossOfItsOwn`** got `unknown`, under the race detector, for a commit of 21,000 files. That is a true answer, and the test had no client to send it again.
  It now makes the same files in commits of 500, and repeats a copy that ends in `unknown` under one key.
  That was not enough: the next run got `unavailable`, since a fresh read waited too long behind the copy's own pieces. Under the race detector, which makes it 40 times slower, it now repeats every error that a client would, unless that names a path, as a refusal by the stores does.
