# New bug. An SDK's retry of an S3 write undoes another's write

**How it showed.** The reply to a PUT, a copy or a delete was lost. Another client wrote the key, and the SDK's retry then made a second version over that. In a transaction or a branch, the retry of a conditional PUT got 412.

**Cause.** Only a conditional PUT to the newest version used the ID that AWS's SDKs keep through their retries. It became an idempotency key, which is kept for ever, and which a write to a transaction cannot have.

**Fix.** Every write that has the ID names a *call*: a digest of the ID, the caller, the ref, the upload, the conditions and the object's headers. The log adds the fingerprint of the changes, so requests that differ are never
taken for each other, even if their IDs are the same. A call that has succeeded leaves a row under the hour of logged time, which answers its repeats, and goes by range when the next hour ends.

**Tests.** `TestRequestsThatRaceOrAreRepeatedUndoNothing` (`plain`, `shared`), `TestACallIsRememberedForASpanAndThenLeavesNoRow`, `TestACallIsAppliedOnceThoughItSpills`.

**Cost.** Each write from an SDK costs two look-ups and a row of about 30 bytes, for one or two hours; the time was not measured. A conditional PUT no longer leaves a key for ever, and is no longer recognised after that time.
**The log, the rows and the wire change:** `Commit` and `Transaction` each have a field 155, and there is a table `z`.

**The fix first dropped writes.** The SDK for C++, which pyarrow uses, draws its IDs from a generator that a forked process inherits. So two children of one parent sent the same IDs, and within a second the very same bytes.
The second child's PUT or delete was acknowledged and not applied. Nothing tells that from a repeat, so this SDK's ID is now ignored, as is that of the SDK for Rust, whose generator is of the same kind (it was not run).
Their retries are applied again, as on S3. They are known by `User-Agent`. boto3 takes each ID from the system, and is safe across a fork. `TestTheWritesOfForkedProcessesAreNotTakenForRetries` shows it.

**What is left** (`s3-repeated-put`, shown by `moved-on`). A copy whose source has changed, and a conditional delete whose key has, work out other changes in their retry, and are not recognised. The door would have to ask the log
before it reads, and the row would have to hold the whole reply. A client that sends no ID cannot be helped: its retry is byte for byte a new request. One that uses an ID again for the very same request, within two hours, is taken to be retrying.
