# Bug. Settle could not cancel after an outage

**Found by** an independent tester (a model) of the core.

**How it showed.** After 75 s without a majority, `Settle` was `invalid`. The write that it should have cancelled was applied later, over the next.

**Cause.** Logged time stands still in an outage, so the ID seemed to be from the future. That refusal was not recorded.

**Fix.** From level 2 on, `Settle` cancels an ID up to a week ahead.

**Cost.** Such a record is kept until logged time has passed its birth.

**Test.** `TestSettleCancelsARequestThatWasBornInALongOutage`.
