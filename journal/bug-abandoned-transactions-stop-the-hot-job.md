# Abandoned transactions stop the hot job

Fixed at level 3. Found by: an independent tester (a model), under load and faults.

**How it showed.** `workloads/hot.json` abandons 52 transactions a second. After about four minutes its access key could begin no more, and stayed `overloaded` for the rest of the hour, with "try again in 1s". Every published run had `--txn-ttl 10s`, which hid that.

**Cause.** An abandoned transaction keeps its place for its whole time to live, an hour by default, and one access key had about 12,500 places.

**Fix and cost.** See [390](390-an-hour-of-abandoned-transactions.md).

**Test.** `TestAJobThatAbandonsTransactionsCanGoOnBeginningThem`, with 190,000 of them.
