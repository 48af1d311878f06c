# Bug 54. A transaction expires while in use

**How it showed.** A slow `job | varve put - varve://NS@TXN/…` let the transaction expire, with all that it had staged. So did diffs that named it as `from_ref`, and a slow pipe in Python.

**Cause.** A gateway renews a transaction only during a request, and the clients read their input first. A query renewed only its `ref`.

**Fix.** `put`, `cp` and `cat --range`, and Python's `publish`, keep the transaction alive from their start. A diff renews both its sides.

**Tests.** `TestATransactionLastsWhileACommandUsesIt`, and `test_a_transaction_lasts_while_a_write_waits_for_its_pipe` in Python.

**Cost.** A write that takes over 250 ms sends a renewal then, and four for each time to live. Python starts a thread for each write to a transaction.
