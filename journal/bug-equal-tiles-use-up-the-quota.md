# Uploads whose blocks repeat kept room under a quota

Found at 64c0ebd1 by an independent tester (a model) of the fixes to the gateway.

**How it showed.** Ten jobs each published ten equal tiles. With 1 MB stored, 90 MB of a quota of 100 MiB stayed set aside, and a put was `full` (R71).

**Cause.** An upload takes its whole size from its gateway's lease, and stores equal blocks once. The rest was given back only after a failure.

**Fix.** What was not stored goes back to the lease. If that, or what the sender skipped, is more than a small publish, it also counts as waste, which under a quota ends the lease.

**Cost.** Under a quota, the next write after such an upload waits one round of the log for a new lease.

**Test.** `TestAnUploadWhoseBlocksRepeatLeavesTheQuotaToOthers`.
