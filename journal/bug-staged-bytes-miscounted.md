# Staged bytes were counted twice, or not at all

Found at de1d3e55 by an independent tester (a model) of load, but for the last, which the promise check found.

| case | how it showed | cause | fix |
| --- | --- | --- | --- |
| s3-transactions-pile-past-a-hard-cap | Open transactions held ten times a hard cap, and nothing was shown as staged. | A completion ended the multipart upload's lease, and the transaction was charged only for new packs. | It inherits the upload's staged bytes. |
| s3-upload-is-refused-by-its-own-reservation | A transaction that had reserved 90 MiB was refused its first 40. | Parts drew on their upload, which has reserved nothing. | The upload and its parts are leases for the transaction that has. |
| parallel-uploads-fill-the-cluster | Sixteen uploads of one namespace filled the disks, and a smaller one was refused. | Each counted only the rows and itself. | A lease is also told what the others have room for. |
| failed-puts-use-up-the-quota | With one byte stored, a put of a fifth of the quota was `full` for a minute. | What a failed upload took stayed in its gateway's shared lease. | That lease is retired: at once under a quota, and else at a 256th of the cap. |
| P53, seed 51736 | Staged bytes reached 1.09 times the default cap. | Most likely: an upload that found the cap full was given all that it had announced beyond it, and then stalled. | Without a quota it takes room as its bytes come. The seed was not run again. |

All but the fourth change from level 2 on. None adds a field.

## What went wrong on the way

An uncapped upload first began with no budget at all. Its transaction then counted as idle while it ran, which `TestAKeyThatHasAbandonedMuchStaysUnderTheCap` caught.
To count a gateway's own uploads in its memory would be exact, but blind to other gateways.

## Cost

A failed upload of over 256 KiB under a quota costs its gateway a new lease. In a nearly full cluster, a namespace's uploads count by their announced sizes, so a stalled one can have its siblings refused.

## Tests

`staging_counts_test.go` in `internal/metadata/namespace`, and `TestFailedUploadsLeaveTheQuotaToOthers` in `internal/gateway/commit`.
