# New bug. A late first attempt of an SDK's call deletes a later write, or a whole bucket

Found by: an independent tester of the clients, with boto3 behind a TCP balancer and one paused gateway. The siblings: the author of this fix.

**How it showed.** `delete_object` of an absent key timed out at the paused gateway, and its retry got 204 from another. The client wrote the key. The gateway woke, and its attempt deleted that write. Likewise a PUT that had been told 412
took a lock later. And a late `delete_bucket` erased the bucket's successor, or a bucket whose deletion had been refused, with all its history.

**Cause.** Only a call that committed left a row, so after any other answer a late attempt looked like a new call. Bucket calls named neither a call nor a namespace.

**Fix.** One rule: an answer that does not come from a commit must first shut out the call's other attempts, or else say "perhaps" (`doors/s3/fence.go`).

- Each attempt has a *turn*: a digest of the request's head, and the number in `amz-sdk-request`. A *fence* is a log entry that refuses all turns up to its own. A later turn passes, since the answer may have been lost.
  The fence also reports whether an attempt has been applied. The answer is then 500, and the next attempt is given the first one's result.
- Every refusal of a retry is fenced: a PUT, a copy, a part, a completion, a delete. So is a delete that finds nothing. A first attempt is fenced if its answer went by what it found, since a proxy may have sent it twice.
- A retry that cannot be fenced gets 500: its bucket is missing, its key is refused, the log is out of reach, or it fails to begin or abort an upload. `PutBucketVersioning`, the only setting that is taken, changes nothing.
- The root binds a `DeleteBucket` to the namespace that had the name when its first attempt came, or to none. A seal that is refused is its own fence. The root likewise lets a `CreateBucket` make or find a namespace once.
- A seal lists the namespace's retried calls of the last hour or two. The root passes them to the next namespace of the name, in whose record each gateway checks them.

To fence before each retry, and not after, was the first design. It costs every retry a round, and does nothing about a proxy's copy. To compare a request's date with the bucket's would refuse clients whose clocks are behind.

**Tests.** `TestALateAttemptChangesNothingOnceItsCallHasBeenAnswered`, `TestAFenceStopsAnAttemptThatHasSpilledAlreadyAndOutlastsItsSpan`, `TestABoundCallIsKeptThroughTheNextSpanAndThenLeavesNoRow`,
`TestSuccessorsInheritRetriedCallsAndTheOldestListsMakeRoom`. `TestTheLargestMapFitsOneMessage` now counts the lists too.

**Cost.** Each write from an SDK leaves a second row of about 30 bytes, for one or two hours. Each refused condition, and each delete of an absent key, costs one more log entry, which is neither batched nor refused for load. So does a retry that is told `SlowDown`.
`DeleteBucket` costs one more entry in the root. None of that was timed. Some retries get 500 where they got 403, 404 or 503, and a retry of `CreateBucket` needs the root even if the bucket exists. In the SDKs for C++ and Rust a forked process's first attempt may meet a sibling's fence, and must then be retried;
so must its `CreateBucket`, if a sibling's has been applied and since undone. **The logs, the rows and the wire change:** fields 555 and 556, and the root's tables `c` and `f`. Entries without them apply as before.

## A regression: forked jobs could not use a bucket's name again

Found by: an independent tester of this fix, with pyarrow and no fault.

**How it showed.** Jobs were forked one after another, and each made and removed a scratch bucket of one name. All but the first got 500, at every attempt.

**Cause.** Their calls have the same IDs, so the root took each for the first job's.

**Fix.** A first attempt that finds its call bound still does nothing to another namespace, and gets 500. But the root notes what has the name then, and a retry that follows means that one.
Nobody retries a late attempt. The retry must have the number 2, or the highest seen, so that it is no late retry of the earlier call either. This is only for the SDKs for C++ and Rust.

To take each first attempt for a new call was written first, and dropped. libcurl sends such a request twice unasked, and the late one would have erased a successor after the call's answer.
To tell them apart by their dates, as writes of objects do, would still fail jobs of the same second.

**Undone for `DeleteBucket`, which is still open** as `s3-forks-delete-a-bucket`. A call whose first attempt comes twice, and which is then retried, cannot be told from such a job, and it erased an empty successor with its history. That is worse than a refusal. So the fix holds only for `CreateBucket`, where the same case makes an empty bucket again.

**Tests.** `forks`, with the expected failure; `forks-late` and `resent` for what must stay shut.

**Cost.** Such a job needs a retry for each of these calls, and fails if it allows none. The root's commands and rows have the fields 557 and 558. Entries without them apply as before.

## What is left

These, and `s3-forks-delete-a-bucket`, have been closed since: see [102](102-freed-names-rest.md).

`s3-attempt-in-a-successor`, shown by `again`, `crowd` and `copied`. Each case needs a bucket to be deleted and made again, or to be made, while an attempt is on its way.

- An attempt is applied, its reply is lost, and the retry finds a successor. It is applied there too, before the call returns. A successor could know of that only if it were told of every call of the last hour, or asked the root at each retry.
- A late attempt passes if the old bucket had more than 512 retried calls, or its list has made room for others: the map has 96 KiB for all.
- So does a proxy's copy of a first attempt, and the second of three attempts at a copy or a conditional delete whose third was answered from the first one's record.

Nothing more was tried for these.

`s3-late-creation`, shown by `left`, was not tried either. A proxy's copy of a first `CreateBucket` that found the bucket there can bring it back, empty. A late `CreateMultipartUpload` leaves an empty upload until that expires. A client that sends an ID but no number, as none of AWS's present SDKs is known to, is not fenced.
The root forgets a bucket call after 262,144 to 524,288 of its entries.
