# Bug. Repeats of a large commit without a key slowed the first

**How it showed.** A sender with neither an idempotency key nor a request ID lost patience with a large copy, and sent it again and again. The first took 58 entries to reach its last question, and 29 alone. Each repeat so brought on the next.

**Cause.** Their jobs took turns. Only repeats under a key or an S3 call [waited for the first](bug-new-slow-pieces.md).

**Fix.** A spill does no work while one of the same changes waits ahead of it. Each is still carried out afterwards, and makes its own version: without a key or an ID, nothing tells a repeat from a second commit.
A repeat under one request ID, as the libraries send, was already dropped at once.

**Tests.** `TestRepeatsWithoutAKeyDoNotSlowTheFirstAndAreEachCarriedOut`, which failed first, and `TestARepeatUnderOneRequestIDLeavesNoWorkBehind`.

**Cost.** `waits_for_twins` is new in a `Begin` and a `Transaction`. Entries up to format 3.10 lack it, and apply as they did. The stores read for two such commits one after the other, and not side by side.
