# Zarr 2 over s3fs read zeros from a bucket that had gone

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** After a branch was merged, an open array in its bucket read as fill values, with no error.

**Cause.** s3fs makes an `OSError` of every error of S3's, and Zarr 2 takes any `OSError` for an absent chunk. An outage or a revoked key does the same.

**Fix.** When aiobotocore's read of a chunk fails ([which reads, and which failures](bug-zarr-2-reads-zeros-without-the-right.md)), the reply has a header with a byte that is not UTF-8. HTTP allows that, and aiobotocore raises `HTTPClientError`, which is no `OSError`. The status and the document stay.

**What else was weighed.** These were tried with s3fs 2026.9.0 against a mock.

| reply | s3fs raises | after |
| --- | --- | --- |
| 410, or 503 | `OSError` | 0.3 s, 5 s |
| none: the connection is closed | `ConnectionClosedError`, but a proxy would make a 502 of it | 47 s |
| 307, with the reason as the bucket's region | `InvalidRegionError` with the reason, but the status is false | 0.3 s |
| 410 with that header (chosen) | `HTTPClientError` | 2 to 12 s |

A body that is cut short cannot help, since s3fs asks for the head first.

**Cost.** The error of those reads speaks of the byte 0xa7, and not of the cause.

**Test.** `TestOtherLibrariesHideNoFailure/zarr_2_over_s3fs`.
