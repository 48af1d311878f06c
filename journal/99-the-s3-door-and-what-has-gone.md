# 99. The S3 door, and what has gone

Three wrong answers had one root: the door treated "it is not there" as harmless. Each was shown by a single signed request or two.

## Two deletes on one `If-Match` both won

The door reads the object, and has the log decide "still at that version". If the read found nothing, it planned no change and said 204, as it does for a plain delete.
Ceph's suite has tests that want that, and six that want 412; the door had followed the first kind. A lock that is released or claimed by a conditional delete then has two holders.

| option | verdict |
| --- | --- |
| 404 `NoSuchKey`, as a conditional PUT gets | Deleting tools take a 404 for success, so both would still win. |
| 412 only if a delete marker is there | It depends on retention, and a transaction has no markers. |
| 412 for any condition on an absent key | Chosen. It holds for size and date too, and for each key of `DeleteObjects`. |

A racer that lost in the log got 409, where a PUT's loser gets 412. It now plans again, and gets 412 if no condition holds any more.
An SDK's retry of its own delete still gets the first answer, since that is looked up by the call.
Forked processes of the SDKs that share their IDs were told "done" if the key was absent and the condition lay in the document; they now get "perhaps", as for a header.

We expected the same hole at the native door, and found none. `CheckChange` refuses a condition beside `missing_ok`, and the planner takes an absent file to be at version 0.
`oneNativeDeleteOrMoveWins` shows that for deletes, recursive deletes and moves, at the head and in transactions, also with `ours`. It passed before the fix.

## `DeleteBucket` erased history

`aws s3 rb --force` deletes the objects and then the bucket. At S3 a versioned bucket survives that. Here it lost every retained version.
To list versions first would race with a write. The seal already had `if_no_history`, for `varve ns rm`, so the fix sets that one field, and the log decides it with the seal.

**Cost.** No S3 call deletes from history, so a bucket that ever held an object goes only by `varve ns rm`, or once retention has let its versions go. The refusal says so.

## A ref that had gone was a 404

Zarr reads a missing chunk as fill values, and s3fs and obstore make "no such file" of every 404, whatever its code. So an array on a branch read as zeros after the merge.

| option | verdict |
| --- | --- |
| 410 for what has ended, and 404 for what never was | The log forgets a transaction after a day, and a deleted namespace forgets all. It would also need a new field in errors, which the log stores. And a reader of chunks by reference gets zeros from a mistyped ref too. |
| 410 with the old codes | s3fs goes by the code, so `NoSuchBucket` and `NoSuchVersion` would still be "no such file". |
| 410 `Gone` for every bucket with a ref that is not found | Chosen. It is one function, applied to the request's bucket and to a copy's source. |

A version ID below the oldest kept version, which no kept tree has, is `Gone` too. A bucket without a ref that was deleted stays 404, as at S3.

After a merge, with the array still open: s3fs with Zarr, obstore with Zarr, TensorStore and Arrow all raise. TensorStore names its error `NOT_FOUND`, but raises it, and fills nothing in.

**Cost.** `HeadBucket` of a branch that was never made is 410, so a program that asks whether one exists must take that status too.
