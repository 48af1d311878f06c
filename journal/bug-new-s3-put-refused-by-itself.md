# New bug. A conditional PUT is refused because of itself

**How it showed.** The reply to a PUT with `If-None-Match: *` or `If-Match` was lost. The SDK's retry got 412, so a writer that had won a lock believed that it had not.

**Cause.** The door knew of no ID that survives a retry.

**Fix.** AWS's SDKs send one, `amz-sdk-invocation-id`. For a conditional PUT it becomes an idempotency key, together with the caller and the path. A retry whose condition fails still goes to the log, where the key comes first.

**Test.** `TestRequestsThatRaceOrAreRepeatedUndoNothing/locks`.

**Cost.** Each such PUT leaves a key, until `--keep-keys-for` drops it. A retry that loses sends its body before it is told.

**What is left** (`s3-repeated-put`, shown by `plain` in that test). The retry of a plain PUT makes a second version, as it does on S3. The same key would cure that, but every PUT would then leave a row that
retention does not remove; it needs keys with a life of their own. A write to a transaction or a branch takes no key. A client that sends no ID cannot be helped.
