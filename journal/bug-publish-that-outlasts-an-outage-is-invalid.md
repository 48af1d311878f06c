# Bug. A publish that outlasted an outage was invalid

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** It was refused for a request ID from the future, though it had given none.

**Cause.** The gateway read the namespace's clock once for all pieces, and logged time leaves outages out.

**Fix.** On that refusal it reads the clock again, and sends the piece with a new ID.

**Cost.** None.

**Test.** `TestALargePublishGoesOnAfterAnOutage`.
