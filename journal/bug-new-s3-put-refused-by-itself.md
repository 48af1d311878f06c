# New bug. A conditional PUT is refused because of itself

**How it showed.** The reply to a PUT with `If-None-Match: *` or `If-Match` was lost. The SDK's retry got 412, so a writer that had won a lock believed that it had not.

**Cause.** The door knew of no ID that survives a retry.

**Fix.** AWS's SDKs send one, `amz-sdk-invocation-id`. For a conditional PUT it becomes an idempotency key, together with the caller and the path. A retry whose condition fails still goes to the log, where the key comes first.

**Test.** `TestRequestsThatRaceOrAreRepeatedUndoNothing/locks`.

**Cost.** A retry that loses sends its body before it is told.

The key has since given way to a row that lasts an hour or two, and serves every write: see [the repeated PUT](bug-new-s3-repeated-put.md).
