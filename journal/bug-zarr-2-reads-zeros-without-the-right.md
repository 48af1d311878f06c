# Zarr 2 over s3fs read zeros without the right, or when its retries ended early

Found by: two independent testers (models) of the clients and connectors. The second find was named `zarr-2-reads-zeros-when-retries-end-early`.

**How it showed.** An open array read as fill values once its key was denied or its namespace deleted. So it did in an outage, if the SDK made only one attempt, or had used up its budget of retries.

**Cause.** [The header that makes s3fs raise no `OSError`](bug-zarr-2-reads-zeros-from-a-bucket-that-has-gone.md) went to every name, and so had to spare the errors that other programs catch or retry: 403, `NoSuchBucket`, and a 503 before the last attempt. But no request says truly that it is not the last.

**Fix.** It goes only to Zarr's names, which are numbers with dots, `.zattrs` and the like. For those it goes with every 403, 410, `NoSuchBucket` and status from 500 on. s3fs retries that kind of error itself.

**Cost.** For an object with such a name, users of aiobotocore get `HTTPClientError` in place of `PermissionError` or `FileNotFoundError`, and plain aiobotocore in its default mode does not retry a 503. All other names have their plain errors again.

**Beyond any reply:** [`zarr-2-cache-reads-zeros`](bug-zarr-2-cache-reads-zeros.md), and [`s3fs-exists-raises-for-a-number`](bug-s3fs-exists-raises-for-a-number.md), which this fix has caused.

**Tests.** `TestOtherLibrariesHideNoFailure/zarr_2_over_s3fs`, and `TestEveryFailureToReadWhatZarrWouldFillInIsMarked`. That replaces a test which demanded a plain 503 before the last attempt, and a marked one at it; it demands a plain one always for that name.
