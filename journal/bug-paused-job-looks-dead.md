# A job that paused looked abandoned

Found by: a reading (by a model) of entry 215.

**How it showed.** By reading. A transaction beyond the cap that is not used for 15 s holds its access key's other jobs to the cap.

**Cause.** The libraries renewed one four times in its life, which is an hour by default.

**Fix.** Go's `KeepAlive` and Python's `with` block renew at least every 10 s. A shell job between two commands has nobody to do so, and still looks idle.

**Cost.** One log entry in 10 s for each transaction that is kept alive. Go spares those that only read.

**Test.** `TestATransactionThatMayIdleForHoursIsRenewedBeforeItLooksAbandoned`, `python/tests/test_renewals.py`.
