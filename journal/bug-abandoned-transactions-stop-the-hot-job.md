# Abandoned transactions stop the hot job

Open. Found by: an independent tester (a model), under load and faults.

**How it shows.** `workloads/hot.json` abandons 52 transactions a second. After about four minutes its access key can begin no more, and stays `overloaded` for the rest of the hour. Every published run had `--txn-ttl 10s`, which hid that.

**Cause.** An abandoned transaction keeps its place for its whole time to live, an hour by default, and one access key has about 12,500 places.

**Test.** `TestAJobThatAbandonsTransactionsCanGoOnBeginningThem` is expected to fail.
