# New bug. An SDK's retry of an S3 write undoes another's write

**How it showed.** The reply to a PUT, a copy or a delete was lost. Another client wrote the key, and the SDK's retry then made a second version over that. In a transaction or a branch, the retry of a conditional PUT got 412.

**Cause.** Only a conditional PUT to the newest version used the ID that AWS's SDKs keep through their retries. It became an idempotency key, which is kept for ever, and which a write to a transaction cannot have.

**Fix.** Every write that has the ID names a *call*: a digest of the ID, the caller, the ref, the upload, the conditions and the object's headers. The log adds the fingerprint of the changes, so requests that differ are never
taken for each other, even if their IDs are the same. A call that has succeeded leaves a row under the hour of logged time, which answers its repeats, and goes by range when the next hour ends.

**Tests.** `TestRequestsThatRaceOrAreRepeatedUndoNothing` (`plain`, `shared`), `TestACallIsRememberedForASpanAndThenLeavesNoRow`, `TestACallIsAppliedOnceThoughItSpills`.

**Cost.** Each write from an SDK costs two look-ups and a row of about 30 bytes, for one or two hours; the time was not measured. A conditional PUT no longer leaves a key for ever, and is no longer recognised after that time.
**The log, the rows and the wire change:** `Commit` and `Transaction` each have a field 155, and there is a table `z`.

**The fix first dropped writes.** The SDK for C++, which pyarrow uses, draws its IDs from a generator that a forked process inherits. So two children of one parent sent the same IDs, and within a second the very same bytes.
The second child's PUT or delete was acknowledged and not applied. Nothing tells that from a repeat, so at first this SDK's ID was ignored, as was that of the SDK for Rust, whose generator is of the same kind (it was not run).
They are known by `User-Agent`. boto3 takes each ID from the system, and is safe across a fork. `TestTheWritesOfForkedProcessesAreNotTakenForRetries` shows it.

**Their retries now count too.** `amz-sdk-request` numbers the attempts. A first attempt is applied although another first attempt has left the same row. Any other that finds a row may be its own repeat or a sibling's new write,
and the bytes are the same. So it gets an answer that is true of both: success if it has no condition and the object is already just what it would write, and otherwise 500, "perhaps", with nothing applied.
That costs availability: such a call fails where it used to overwrite another's write, or be refused falsely. `TestARetryThatMayBeAForkedProcessesIsNeitherAppliedAgainNorDropped` sends the headers by hand.

A run of pyarrow 27 behind a proxy that drops replies showed one more: libcurl itself sends a request without a body again, still as the first attempt, and a move made three versions. So two such attempts with the same date
get that answer too (`TestAFirstAttemptThatLibcurlSendsAgainIsAppliedOnce`). A sibling's delete in the same second, of a key that has been written between the two, therefore fails with 500, where it used to succeed.

**Copies and conditional deletes** work their changes out from what they find, so a retry's differed from the first attempt's, or it was refused before it reached the log. Their call is now a digest of the request alone, and its row keeps the reply:
the copy's sums and source version, or a byte for each key. When the log says "repeat", or the door is about to refuse, it asks for that row and answers from it (`moved-on`; `TestACallThatKeepsItsReply…`).
That is one more fresh read for each such refusal. **The log, the rows and the wire change again:** `Attempt` is field 205 of `Commit`, `Transaction` and `Key`, and there is a query `FindCall`. Entries without it apply as before.

**What is left** (`s3-repeated-put`, shown by `nameless`). A client that sends no ID cannot be helped: its retry is byte for byte a new request, and to refuse every such write would refuse the client. So is a proxy's copy of a first attempt with a body from the SDKs above.
Behind a proxy that dropped a reply, rclone 1.60 and `curl --retry` each sent a second PUT with no ID and no attempt's number, and made two versions.
Take "A writes x, B writes y, A's x comes again". It is A's retry or A's next write, and only A knows whether it had its reply: the gateway cannot, since a proxy may have taken the reply and lost it. To apply it is wrong in the one case, and to acknowledge it without applying loses data in the other.
The third answer, 500, is true of both, but such a client answers it with the same request. So it would have to be given for as long as a retry may come, which has no bound, and a key could never be given contents that it once had, nor be deleted twice. That breaks the promise that a sound write is taken.
A client that cares can send `If-Match`, whose repeat is refused and undoes nothing.
One that uses an ID again for the very same request, within two hours, is taken to be retrying.
