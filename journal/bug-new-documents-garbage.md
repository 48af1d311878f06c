# Bug. Refused S3 documents doubled a gateway's memory

**How it showed.** The node in `TestHostileRequestsGetErrorsPublishNothingAndLeaveMemoryBounded` took 410 to 482 MiB of the 512 that it may. No run failed, but where the peak fell depended on when Go collected.

**Cause.** Each large document got new memory, and one of 119,000 open elements cost the decoder a record for each. That garbage let the heap grow to twice what was in use.

**Fix.** Large documents borrow their memory from a pool, and decoding ends at a depth of 16. The same test now takes 276 to 293 MiB.

**Test.** `TestAnS3DocumentThatNestsTooDeepIsNotDecoded`. The hostile test is unchanged.

**Cost.** A gateway that has had large documents keeps up to 45 MiB for the next. A flood of wide documents still makes garbage, up to the node's memory limit.
