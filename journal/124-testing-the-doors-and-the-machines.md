# 124. Testing the fixes to the S3 door and the state machines

The fixes of journals 99 to 103 and 111 to 114 were read against their rules, and then tried on twelve nodes with boto3, s3fs, Zarr, xarray and the command line.

## A loss: `ours` deleted the chunks of others

One transaction wrote rows 0 and 1 of an array and committed. Another, with the same base, appended two rows with xarray's `append_dim`, and committed with `ours`. It succeeded, and rows 0 and 1 read as zeros.
Format 4.10 overrode only the paths that a transaction had written or whose folder it had deleted, so a job that always said `ours` was safe here.

The cause was [the claim on an array](114-chunks-rest-on-their-metadata.md). To overwrite the metadata and write a chunk was taken for a replacement, and so claimed the folder, as a deletion does. But an append does just that.
So does a job that consolidates a group and writes a plain file beside it, and there the claim covered every array of the group. In the other direction, `theirs` let a true replacement commit with the other's chunks under its new grid.
The seeded model found neither, since it had been taught the same rule.

| option | verdict |
| --- | --- |
| Claim only if the metadata was deleted | A copy over the array, key by key, is then not caught. And to delete a group's `zarr.json` with `ours` would still wipe the group. |
| Refuse `ours`, and keep `theirs` as the way to keep both | Right for an append, and wrong cells for a replacement. |
| **A guard that can only conflict** | Chosen. |

The others were not built. The log cannot tell an append from a replacement, so it may neither drop nor keep those chunks by itself. The conflict lists the metadata, as it does in the other order of commits, and has the same answer: to write that file again says that the chunks of both fit.
To list the chunks would have left a user to copy them, a hundred at a time. A folder that was really deleted still yields to `ours`, and under `theirs` gets a guard if the transaction has metadata there.

A guard is a claim on the metadata's path, so there is no new table or field. It never puts a file back, so the settling of listed conflicts went, and the model's leave for such a commit to wait for the stores.
The command line had advised "move those files elsewhere, or delete them" for this conflict under `theirs`, and now names the answer.

**Left as it is.** A transaction that overwrites only the metadata still commits over chunks that came first, with the result of running the two in that order. A guard there would have each consolidation walk its whole group, and lose to every chunk in it.

## Smaller finds

- `my.tiles.localhost` passed the check for a bucket in the host's name, since no namespace can be called `my`. Under the gateway's own names anything of three characters or more is now refused.
  Under a name that it was never told of, a bucket that it does not know still looks like a proxy. The only rule that closes that is to refuse every such name, which would stop each gateway behind DNS.
- The test that a refused `DeleteBucket` is not applied later had become empty, since history now refuses it anyway. With the seal's fence switched off it passed. The bucket now loses its history first, and the test fails without the fence.
- Seed 11261 of the arrays' suite sent S3's headers in a plain commit by a second way, `offerPacksAgain`, under a call's name that another write had. The door's names for calls take in the headers, so the model was at fault.
- Nothing tested that a deletion which a replica finishes, after its gateway has died, passes on the last version. It does.

## What held

| tried | seen |
| --- | --- |
| Six conditional deletes at six gateways, 225 races: by ETag, `*`, size, in batches and mixed with puts; on a bucket, a branch and a transaction | One winner in each |
| `DeleteBucket` with history, a branch, a transaction or a snapshot | `BucketNotEmpty` |
| Zarr and six calls of s3fs on a deleted branch | An error, never zeros |
| A successor's `log`, `~N`, dates, `diff`, `revert`, `rollback`, expiry, audit and S3 versions | Right; no predecessor's number finds anything |
| A rest of 16 s, with every node killed in the middle | It ended after 19 s, and the versions went on |
| `key rm` and `snapshot rm` beside a written-off node | Pending until `node rm`, and done at once after it |
| A raise to 6+4, with chosen copies, a chosen stripe and a branch's file | All re-coded |
| Regions written in parallel, beside a new variable or a consolidation, in formats 2 and 3 | All commit |
| Eight writers beside 1,000 abandoned branches, 3,000 holds and 9,000 multipart uploads | 865 commits a second before, and 902 after; the Python client was the limit |

**A wrong guess.** The last run first fell to 275 commits a second once the uploads were open. But the writers sent one and the same byte each time. With random bytes the same namespace ran at full rate,
and a new one did not slow down as 9,000 uploads were opened. That byte had come to lie in a stripe: with nothing open, storing it once as a stripe takes the same writers from 799 to 250.
