# A job that died in a multipart upload never fell idle

Found at 4c9bd6bd by an independent tester (a model) of the fixes. It came with cdcbc493, and was in no release.

**How it showed.** A job began a transaction with a size, and died after one part of an S3 multipart upload. Each new run with that key went beyond the cap again, so abandoned bytes piled up without bound.

**Cause.** A transaction counted as in use while any lease for it had staged bytes. That is right for a request's lease, which ends with the request. But multipart uploads had become such leases too, and they live as long as their transaction.

**Fix.** The totals keep the parts that have arrived apart from the bytes that are arriving, and only the latter keep a transaction active. The parts are active or idle with their transaction. Only level 2 has such leases.

To leave the parts out of the rule was not enough: while one slow part arrived, those before it would count as abandoned.

**Cost.** Two more sums in memory for a transaction with open parts. No row has a new field.

**Tests.** `TestAJobThatDiesWithAnOpenUploadFallsIdle` and `TestASlowPartKeepsItsWholeJobActive`, in `internal/metadata/namespace`.
